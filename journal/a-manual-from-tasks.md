# A manual that starts from tasks

## The problem

The manual had grown to 45,000 words on 35 pages. Each change had added its rule to the page of its component, in the code's own words. A reader who wanted to replace a catalogue met slices, routes, lanes and upload epochs first. The only list of words was in the page on promotion.

## What was chosen

Five pages are tasks, with commands that work as typed. `ManualTest` runs those of the first three. The other two kill processes and need `jq`, so they were run by a script that took their commands from the pages.

A sentence stayed if a user can act on it, can observe it in an answer, or needs it to trust a promise. Limits, formats and upgrade steps all stayed. To check that, every number with a unit and every flag in the old pages was looked for in the new ones, and each that was missing was judged by itself. Lists of flags and metrics went, since `--help` and `/metrics` describe themselves and cannot go stale.

"Seal", "entry" and "through" stayed, because status and replies print them. The first page explains them. "Slice", "lane", "stage", "fold" and "shut out" are gone.

The three pages on processes and the wire became a section each of the architecture, and one page of limits. The four on testing became one. The object format was not shortened: a pipeline must match it byte for byte.

## Where the tuning rules went

Nobody can act on these, so they are left to the constants in the code. The pages as they were are in the parent of the commit "Rewrite the manual around five tasks".

| rule | see |
| --- | --- |
| A node is passed over after 40 ms, or four times the usual time, without an answer. | `Patience`, `Peers`, `UsualLatency` |
| Light searches run on the network thread, and the rest in a pool shared by time used. | `Turns`, `LoopTime`, `SearchPool`, `Refusals`; [shares and slow nodes](shares-and-slow-nodes.md) |
| How many loads run at once, and when one is given up. | `Lanes`, `Loader`; [loading](loading.md) |
| When a node collects its heap. | `HeapLimit`; [flat memory](flat-memory.md) |
| A worker's queues, and the shares of its heap. | `WriteLane`, `JobLanes`, `BuildMemory` |
| How long a small write waits for others. | `Sealer`; [shared seals](shared-seals.md) |
| The store's hedges, and its pace after `SlowDown`. | `Hedger`, `Throttle` |
| Keep-alives and idle connections. | `Liveness` |
| The weights of moves, and the number of copies for heat. | `Cost`, `Heat`; [heat and freshness](heat-and-freshness.md) |
| When each kind of compaction runs. | `CompactionPolicy`; [compaction by yield](compaction-by-yield.md) |
| A follower rehearses a take-over each time that the log doubles. | `Rehearsal` |
