# LOAD-8: a compaction of 64 shards with slow loads took 174 s

**Its first cause is gone, and a larger compaction still takes over two minutes. Found by** [a model that tested 0.5.0](../independent-check-0.5.0.md).

**How it showed.** The outputs came to 2.5 times a node's free memory, and each load took 20 to 90 s.

**Cause.** An output was fetched only once it had room, so they needed three rounds of loads. Since 020ccde2, nodes [download the changes that wait for room](../the-object-cache.md). `bench big` [measures](../compacting-large-segments.md) that shape at 1.17 times one load. The first case itself was not run again.

**What we ran.** One node of 512 MiB held 64 shards in 125 segments, which came to twice its free memory. Each load was slowed to a minute, and all were compacted. That took **154 s**, in one run.

A collection has at most 64 outputs outstanding, so the other 61 were built only as the first came into service. An ordered compaction therefore takes one round of loads for each 64 segments. A higher bound would only move that limit, and was not tried. `CompactionPolicyTest.aWideRewriteNeedsOnlyOneRoundOfLoads` is expected to fail.

**Not explained.** With the store slowed to 12 KB/s for each request, no load finished in 260 s, in 367849ef either. The node logged that the store did not answer. That fault hook gives 64 KB at a time, so it is silent for over 5 s between them, which is probably taken for a hang.
