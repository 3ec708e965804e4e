# FEED-12: an old price from a delayed partition overwrote a new one

**Found by** a model that tested the rewritten Kafka feeder against real brokers, before its release.

**How it showed.** A key had only been in partition 0. Price 2 went to partition 1, where an open transaction or a dead broker hid it. Price 3 went to partition 0. The row ended at 2.

**Cause.** A key that was known in one partition did not wait for the scan of the others.

**Fix.** Every record waits until the other partitions are scanned to the ends that they had after it was read.

**Cost.** With several partitions, an open transaction or a partition without a leader delays every collection, and not just those whose keys have moved. Each write also waits for one request for Kafka's end offsets. This was not timed.

**Test.** `KafkaFaultsTest.soDoesAKeyThatSeemsToStayInItsPartition`, and `CollectionFeedTest.noRecordIsWrittenBeforeTheOtherPartitionsAreScannedAsFar`.
