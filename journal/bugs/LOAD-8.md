# LOAD-8: a compaction of 64 shards with slow loads took 174 s

**Found by** [a model that tested 0.5.0](../independent-check-0.5.0.md).

**How it showed.** The outputs came to 2.5 times a node's free memory, and each load took 20 to 90 s.

**Cause.** An output was fetched only once it had room, so they needed three rounds of loads. Since 020ccde2, nodes [download the changes that wait for room](../the-object-cache.md). `bench big` [measures](../compacting-large-segments.md) that shape at 1.17 times one load. The first case itself was not run again.

**What we ran.** One node of 512 MiB held 64 shards in 125 segments, which came to twice its free memory. Each load was slowed to a minute, and all were compacted. That took **154 s**, in one run.

**The second cause.** A collection had at most 64 outputs outstanding, so the other 61 were built only as the first came into service. An ordered compaction therefore took one round of loads for each 64 segments, and so did new index settings. Behind that bound were two more: a node fetched at most 64 objects ahead, and loaded 128 in a lane.

**Fix.** The outputs of an ordered compaction and new indexes no longer count against the bound while they only wait to be loaded, since there are no more of them than segments. Running jobs and outputs that lack room for good still count. A node fetches ahead, and loads in each lane, up to 256 objects at once, which is one for each shard. As before, it widens only while that slows no stream.

| one real node, with loads of 20 s | 367849ef | now |
| --- | --- | --- |
| 125 objects, twice the free memory | 31 s | 25 s |
| 127 objects that fit | 35 s | 23 s |
| 504 objects, 2.6 times the free memory | 61 s | 20 s |

Each is one run on a busy machine, and the first two are without the wider lanes. A node with more than about 500 objects that each take that long still needs a second round. Threads and sockets are not free, so some such bound has to stay.

**Cost.** During such a rewrite the catalog may list as many waiting outputs as segments. A node with a very slow store may have 320 more streams open, at about 200 KB each.

**Test.** `CompactionPolicyTest.aWideRewriteNeedsOnlyOneRoundOfLoads` was expected to fail, and passes.

**Not explained.** With the store slowed to 12 KB/s for each request, no load finished in 260 s, in 367849ef either. The node logged that the store did not answer. That fault hook gives 64 KB at a time, so it is silent for over 5 s between them, which is probably taken for a hang.
