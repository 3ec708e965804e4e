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

## Nodes that were filled unevenly

**How it showed.** The 91st batch of that workload was still refused for a minute, with the nodes at 88%, 94% and 91%.

**Cause.** A move takes every segment that has any of its shards, and frees only those that have no others. The least move that freed anything on the full node needed over 8% of the emptiest, although a shard was 1%. Compaction cuts segments where copies end, but only after a move.

**Fix.** If no move relieves a node that overflows, placement asks which would if shards had their own segments (`Mover.part`). Compaction then cuts the segments at those shards as if they had moved already, and the move follows. [Packing](MEM-26.md) makes more room too.

| three nodes of 16 MB in the simulator | rows | nodes when a batch was refused for a minute |
| --- | --- | --- |
| 256 shards, before | 18,200 | 88.0 to 94.0% |
| with packing alone | 19,000 | 90.9 to 94.8% |
| with both | 19,200 | 92.3 to 94.6% |
| 128 shards, before | 18,300 | 90.8 to 94.9% |
| with packing alone | 18,600 | 86.8 to 95.4% |
| with both | 19,350 | 92.6 to 94.7% |

A node's line is at 96%, a batch takes about 1% to 2% of it, and the shard that would have to move another 1% to 2%. So little is left to gain. On real processes with 256 shards, 367849ef took 21,400 rows and this code 21,800, with the nodes at 93.8 to 95.2%. Each is one run.

**Cost.** The full node rewrites the segments at one end of its shards, and needs room for one more segment's overhead to do so.

**Tests.** `PackingTest.shardsAreCutOffTheirSegmentsSoThatTheyCanMove` is the case of 128 shards. `MemoryTest.manyShardsOnSmallBudgetsFillThemEvenly` was expected to fail, and passes. One case of `SmallerBudgetsTest` [was changed](../changed-fault-tests.md#a-refusal-that-a-move-now-cures).
