# With 256 shards on small budgets, segments were never merged

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Three nodes of 16 MiB held 1,028 segments, and refused writes beside free room.

**Cause.** Segments are merged within a group of shards, and groups change as a collection grows and moves. A segment that lies across today's groups was a bucket by itself. In the simulator 632 were left, many of one row, which is charged seven times its length.

**Fix.** Once a node refuses writes, `Scraps` takes the segments that their buckets have no use for and whose overhead is a thirty-second of them or more. It joins neighbours up to a full segment, and turns two that lie over each other into two that lie side by side.

| tried, in the simulator | segments | nodes when a write was refused |
| --- | --- | --- |
| Nothing | 632 | 88 to 90% |
| Joining by the inputs' charges | 223 | 86 to 90% |
| Joining by the output's charge | 181 | 83 to 90%, at the 85th batch. Most segments spanned dozens of shards, so no move freed one. |
| That, leaving busy buckets alone, and cutting pairs | 179 | 87 to 89%, at the 88th |

Those batches need 7% of a node, as the model cuts them by shard. Halved as by the real engine, they fill the nodes to 92 to 94%. Joining up to twice the usual size was rejected by reasoning: the slot would grow at once, and the gain come only with many segments.

**Test.** `MemoryTest.manyShardsOnSmallBudgetsCanFillThem`, which [was changed](../changed-fault-tests.md#for-050) to halve its seals, and the first 85 batches of `evenWithSealsThatAreCutByShard`. Without `Scraps` both get `LOCKED_OUT`, at 84% and 88% of memory.

**Cost.** A full node rewrites its small segments a few times more. On budgets over about 60 MB, full segments are too large to be taken.

**The last five batches.** `evenWithSealsThatAreCutByShard` is the original workload of 90 batches. It has passed since small objects are [charged less](../tails-on-full-nodes.md#merging-flushes), which moves the point of refusal and does not remove it. Before that, a batch of 400 KB was refused for a minute with the cluster 88% full, because one node lacks 324 KB. That refusal cannot be called right: all 90 batches' rows are 75% of the memory, and even as it is cut, this batch would take the cluster only to about 94%. The built-in engine does not cut seals so, but a pipeline may. Counting the writers' headroom as room for a refused batch was tried, so that shards move for it sooner. One of the last five was still refused, at 89%.

**What is still open.** The 91st batch of that workload is now refused for a minute, with the cluster 91% full. With halved seals it is the 92nd, also at 91%, because one node lacks 146 bytes. Such a batch takes about 2.4% of a node, so it should fit on nodes that are filled evenly. `MemoryTest.manyShardsOnSmallBudgetsFillThemEvenly` is expected to fail there. Any change of a charge moves the point of refusal, so a pass of that test alone does not close this bug.
