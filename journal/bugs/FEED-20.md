# FEED-20: a compressed backlog filled the feeder's heap

**Found by** a model that tested the Kafka feeder against real brokers.

**How it showed.** With 128 partitions of 40 MB in all, which unpacked to 1.1 GB, the feeder ran out of memory at every start.

**Cause.** An empty window took a whole fetch, whose limit is in compressed bytes.

**Fix.** A window takes only what fits its share, and at least one record when that is needed.

**Cost.** The rest of such a fetch is read again.

**Test.** `CollectionFeedTest.aWindowKeepsNoMoreThanItsShare`.

**Large records.** A model that tested this fix filled the heap again with records of 150 KB, since one poll unpacks up to 10,000. Kafka has no setting for unpacked bytes, but its consumer ends a poll at a record that the deserializer refuses, and offers that record again. `PollLimit` refuses once a poll has its bytes: a 32nd of the heap for the scan, and a window's share for a second read. A lower `max.poll.records` would only have moved the size at which the heap fills. `KafkaFaultsTest.aCompressedBacklogMayUnpackToMoreThanTheHeap` ran out of heap without it.
