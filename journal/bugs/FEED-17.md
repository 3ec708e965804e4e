# FEED-17: without bookmarks, the lost end of a partition went unseen

**Found by** a model that fixed [FEED-4](FEED-4.md).

**How it showed.** A collection's position was past an offset that Kafka had given to a new record with the same key. A feeder without bookmarks took that record for saved.

**Cause.** Only the bookmark had a mark of the last record.

**Fix.** A write saves a checksum of its last record with its position. The mark goes wherever the position goes, so it is right after a rollback too. The feeder compares it with what Kafka has whenever it finds a collection elsewhere than it had left it.

**Cost.** One more number for each source, in each write's log entry and in the catalog. It needs feature level 2.

**Test.** The third case of `KafkaFaultsTest.itStopsIfABrokerGivesSavedOffsetsToOtherRecords`, where a real broker starts on an older disk and the bookmark is deleted. It fails if the marks are not compared. It replaces a test that set the position by hand. A position without a mark is still taken on trust, since that is how an operator skips a record or starts a feed behind a bulk load. The feeder's next write gives it one.
