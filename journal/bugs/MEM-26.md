# MEM-26: what a tiny node took depended on how its segments were cut

**Found by** the simulator, when a new message changed its draws.

**How it showed.** Nodes of 16 MB that usually take 6,500 rows refused the last hundred for a minute, 25,643 bytes short, with no compaction due.

**Cause.** The rows lay in 58 segments of 200 or 250 rows, each with its overhead. No two fitted into one, and compaction did not repack five into four. We had put the loss at 1%. With seals of just over half a segment, which were never merged at all, it was 11%.

**Fix.** While writes are refused, `Scraps` packs neighbours that would fit into fewer segments. Five at once would not pass through a full node, so it takes two at a time. The worker fills one segment, across shards if need be, and the remainder goes into the next pair. Each job leaves one segment fewer that is not full, so this ends. `FullSegments` remembers what workers have filled, since with large rows such a segment looks as if it had room.

| one node of 16 MB in the simulator | rows before | after |
| --- | --- | --- |
| 1 shard, batches of 70 | 5,950 | 6,650 |
| 64 shards, batches of 50 | 6,150 | 6,450 |
| 4 shards, rows of 70 KB | 176 | 182 |

The last case also showed an endless rewrite on full nodes, ten jobs a second: `Scraps` joined the parts of a halved group, and the policy split them again. Such a group is now left alone while writes are refused.

Packing any two that had room was tried first. That tied distant shards together, so that the segments of 256 shards had 4,711 shards between them in place of 1,119. Only neighbours are packed now.

On a real node of 16 MiB with four shards, 57 segments became 50, and the node was 0.4% emptier. That was less than one batch, so it took the same 7,350 rows. These rows have no index, and so half the overhead. Each is one run.

**Cost.** A node of under about 60 MB that refuses writes rewrites its rows about twice more. The job has a new field, so packing begins at feature level 2. Until then wide segments are not made narrower either, since that is now done by the same job.

**Tests.** `PackingTest`, whose three cases on one node fail without the fix, `GrowingRewriteTest.thoseRowsFitHoweverTheirSegmentsAreCut`, and `JobTest.aJobThatPacksFillsEachOutputAcrossShards` for the real worker.

**A regression.** Packing cost a rollback that 367849ef took. That is [MEM-41](MEM-41.md), whose fix leaves this bug in the segments that a checkpoint has.
