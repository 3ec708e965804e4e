# FEED-15: a second rollback held a collection for good

**Found by** a model that tested the rewritten Kafka feeder against real brokers, before its release.

**How it showed.** A key was in two partitions. Its collection was rolled back to an early checkpoint, replayed, and rolled back to a later one. The feed was held, and neither that rollback again nor a restart helped.

**Cause.** A rollback that left the last written partition in place was taken to have overtaken that write. But a replay may save records of different rows in another order than the checkpoint had them.

**Fix.** A key in several partitions asks for all its positions before and after each write. Only a rollback between those two can have overtaken it.

**Cost.** Such a key has one or two calls for its status with each write. Before, it had them only at a switch of partitions.

**Test.** `CollectionFeedTest.aLaterRollbackThatMovesOnlyOnePartitionIsReplayed`.
