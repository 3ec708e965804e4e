# FEED-24: the feeder took the high watermark for a partition's end

**Found by** a model that tested the Kafka feeder against three real brokers. Rank 1.

**How it showed.** With one broker stopped, a partition had fewer replicas than `min.insync.replicas`. Its leader acknowledged a price to a producer with `acks=1`, and a newer price went to another partition. The feeder saved the newer, and then the older over it once the broker was back.

**Cause.** A record waits until the other partitions are scanned to their ends. The end that a consumer is given is the high watermark, which stands still while replicas are missing or slow.

**Fix.** `Leaders` asks where the leader's present epoch ends, which is the end of its own log. A consumer has the right to ask that. A new leader may drop such records, so each later look at the topic lowers the ends that a record is waiting for.

**Cost.** Every collection waits while any partition has a record that is not yet replicated. That is usually a few milliseconds, but it lasts as long as a partition that is written with `acks=1` lacks replicas.

**Test.** `LeadersTest.aRecordWaitsForOthersThatOnlyALeaderHasUnlessKafkaDropsThem`, which failed without the fix.
