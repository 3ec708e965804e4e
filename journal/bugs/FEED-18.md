# FEED-18: a rollback that overtook a write was replayed in the wrong order

**Found by** a model that tested the Kafka feeder against real brokers.

**How it showed.** A key was in two partitions. A rollback came between the feeder's look and its write to the second, whose position it did not move. A second feeder, or a restarted one, then replayed an old price over that write.

**Cause.** A write was conditional only on its own source's position. The fix of [FEED-15](FEED-15.md) noticed the race afterwards, and only in the feeder that had seen the write saved.

**Fix.** A write names the history in which it was planned, and the catalog refuses it in any other. That replaces the looks before and after each write, and the hold that asked for a second rollback.

**Cost.** Below feature level 2 nothing can refuse such a write, so the feeder holds a key that is in several partitions.

**Test.** `CollectionFeedTest.aRollbackThatOvertakesAWriteOfAnotherPartitionPutsNoOldRecordOverIt` and `SourceHistoryTest`.
