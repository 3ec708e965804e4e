# FEED-2: the feeder passed over a quiet partition's expired records

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** A partition was empty when the feeder was killed. It got 100 records, of which 90 expired. The feeder saved the other ten, and said nothing.

**Cause.** A bookmark at offset 0 was read as no bookmark, which meant wherever the partition starts. A partition that was added meanwhile had none, and the same fault.

**Fix.** A bookmark is written before a partition is read, and its offset is always needed. The folder lists the known partitions, so a new one is needed from offset 0.

**Cost.** Format 1 has offset 0 also for a partition whose records had all expired before the feeder first ran. That looks just like this loss, so it stops the feeder until the bookmark is deleted.

**Test.** In `KafkaFaultsTest`, `itStopsIfRecordsExpireInAPartitionThatWasEmptyOrIsNew`.
