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
| When a node collects its heap. | `node.options`; [collectors](collectors.md#deleting-heaplimit) |
| A worker's queues, and the shares of its heap. | `WriteLane`, `JobLanes`, `BuildMemory` |
| How long a small write waits for others. | `Sealer`; [shared seals](shared-seals.md) |
| The store's hedges, and its pace after `SlowDown`. | `Hedger`, `Throttle` |
| Keep-alives and idle connections. | `Liveness` |
| The weights of moves, and the number of copies for heat. | `Cost`, `Heat`; [heat and freshness](heat-and-freshness.md) |
| When each kind of compaction runs. | `CompactionPolicy`; [compaction by yield](compaction-by-yield.md) |
| A follower rehearses a take-over each time that the log doubles. | `Rehearsal` |

## A trial by a reader

A model that had seen neither the code nor the journal did the five tasks from the README and `docs/` alone, on real processes, with its own client and the grocer's 92,331 products. It finished all five. No person has tried the manual.

The client kept its own copy of the data, sent rows, patches and deletes from four threads, and compared every row at the end. No row differed after two rebuilds through a draft, one of them beside 24,605 writes; after a node and the leader were killed and the store was taken away; or after a restore.

| what went wrong | what changed |
| --- | --- |
| An export followed at once by `import --replace` left 152 rows stale. The page advised an early draft only "if your export takes long". | It advises one beside any live stream, and says why. The import cannot know when a file was exported. |
| With the store down, small writes stopped after about 1,000, not when the log was full. The refusal advised larger batches, which would have failed. | The page gives the real bound, and the refusal points to the store. |
| That store's warning was a path and "Not a directory". | It begins "the object store fails". |
| Two coordinators were killed, and status said that writes fail "until a majority runs". With a majority running again, it said only "no coordinator leads". | It names every absent member, and says to start them all. |
| A trace was 18 rows of stage names, and the slow write's remedy named no command. | `explain` says which stage is longest and what that means. The remedy has the command. |
| "No rows were saved. Lines 2 to 40001 were sent, and may or may not be saved." | "No rows are known to be saved." |
| After an election, a write was told that no worker was running, although one was. | The message allows for one that has not been heard from yet. |
| A draft that "falls 4,096 writes behind" read as a limit on one night's writes. | The page says that it is a limit on writes that wait. |
| `STAGED`, `SUPERSEDED`, a `commit` at a worker, and a new collection whose first change was 2174 were unexplained. | The pages explain them. |

The reader then took the store away again, restarted a majority, and traced a paused node, and each message named the cause. Two things stay: a `backlog` is not among status's problems, though its cause is, and the console's trace has bars but no words for the stages.

## A reading of 0.6.0's manual

Another model that had read none of the code followed the rewritten pages on real processes. It ran the users' tasks, the operations, an own engine, a pipeline and the Python client. It then rehearsed the deployment on loopback addresses with TLS and tokens, replaced a member with and without `--force`, and added and forgot a cell. It did not follow the pages on backups, Kubernetes and benchmarks, nor the steps that need systemd, S3 or Kafka, nor the Java and TypeScript examples.

| what went wrong | what changed |
| --- | --- |
| The own engine's steps failed in five places. `shop` existed, `part-0.db` did not, the id was 10 and not 1, the first change was 42, and the example engine refused the query. | The steps make their file, and take the id and the change from the replies. The first page says that change numbers need not start at 1. |
| The operations began by dropping the collection that their next step used. The clients' examples met another page's `shop`, and the pipeline's file did not exist. | Each says what it needs. |
| Commands printed "through seal 1" after a small write, though the manual calls only a change with segments a seal. | They print "through change 1". |
| Nothing explained the columns of `status`, in which `CURRENT` is bytes in one table and a version in the other. | The page on monitoring has them. |
| An operator could not tell which of 54 series to watch, when an alert fires, or how long a drain or restart waits. A topology's keys were nowhere. | Those tables and limits are back. |
| The rehearsal on one machine said nothing of directories or the store. | It does. |
