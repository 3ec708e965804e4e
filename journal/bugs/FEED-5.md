# FEED-5: added partitions let old prices overwrite new ones

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** A topic grew, which moved a shop's key. After a rollback, only the new partition was read again. A restart then replayed the old one, over the newer prices.

**Cause.** Each partition had its own reader, which knew nothing of the others. Any backlog across the growth could therefore be saved out of order, with no rollback.

**Fix.** All partitions are scanned ahead of the writes, and each collection's records are merged by their timestamps. See [the feeder's design](../kafka-feeder-exactness.md).

**Cost.** A backlog is read twice. At a start, and for a key that is new or has moved, writes wait until every partition has been scanned.

**Test.** In `KafkaFaultsTest`, `recordsInSeveralPartitionsAreSavedInTheOrderOfTheirTimes` and `aMovedKeyWaitsForRecordsThatAnOpenTransactionHides`. `CollectionFeedTest` has a rollback that overtakes a write.
