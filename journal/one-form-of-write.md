# One form of write in the log

## The problem

A review of 0.6.0 found rows in the coordinators' log in three forms: a collection's tail, a draft's small writes as waiting seals of lines, and whole segments of up to 64 KB that workers had built from those or from a cut. The last two had their own bound (`LogRoom`), their own sum in the catalog, five special cases in compaction, and a job that moved a checkpoint's share of them to the store. Every change of how a small write is admitted or stored would have had to carry them along.

## The design

Only a collection has small writes in the log. A node sends a draft's to a worker, as it sends any large write, and a worker uploads every segment that it builds. Cuts of a tail, which checkpoints and drafts take at once, are still lines in the log until a worker has built them.

## What went

- `LogRoom`, `Spills`, `Appends.saveInDraft`, the draft's gate, and the wait of a draft's listing for its own lines.
- The catalog's count of logged bytes, with the pass over a collection's pieces that kept it, and the gauge `logged_bytes`.
- `staysInLog` of both jobs, and the worker's and the engine's ways to name a segment without a file.
- Compaction's `logDue`, and its longer runs for logged seals.
- The exception by which a following draft's lines were built at once. They now gather for 250 ms like any other, since each job costs an upload.

That is about 400 lines of the product.

## What it costs

One client wrote single rows to a draft of four shards, on two nodes and one worker. The store was the fault hook `slow`, with a median of 20 ms. Each release ran three times in turn, on a busy machine, so only the large differences mean anything.

| | 0.6.0 | now |
| --- | --- | --- |
| acknowledged, median | 3.0 to 3.2 ms | 30 to 33 ms |
| searchable, median | 9 to 11 ms | 32 to 36 ms |
| writes a second, from 16 clients that each wait for their last | 603 to 906 | 185 to 300 |
| the longest write beside a publish, median of five | 10 to 19 ms | 23 to 74 ms |

With a directory as the store, and processes that had just started, a write took 5 to 10 ms before and 10 to 14 ms after, and was searchable sooner: 15 to 20 ms against 20 to 33. Drafts are filled by imports in large batches, which took this way already.

A draft now takes no write while every worker or the store is down, and a publish or rollback with a cut waits for the store.

## What stays, and why

We expected the nodes' branches for logged objects to go too, and the upgrader to convert old ones. But that needs an upload before the first plan, and a coordinator has no store. A 0.6.0 worker also makes new ones until it is upgraded, and a cut is such an object anyway. So old segments are read where they lie until a compaction replaces them, which takes about ten lines on the node. 0.6.0 bounded them, and a checkpoint is still charged for them.

A worker still does `Job.Spill`, since a 0.6.0 leader may give it one. The upgrader replays its record (`OldSpill`). `CollectionEdit.append` keeps four lines for the drafts of old logs, since the hook that would move them is longer.

## What it found

With other timing, a seed of the simulator dropped a sleeper that was waiting to wake. The next round of wakes recorded its writes as served, and the planner failed and started again. Nothing was lost. `DroppedWakeTest` has it.
