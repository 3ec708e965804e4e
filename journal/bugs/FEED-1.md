# FEED-1: the feeder lost a compacted topic's records

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** The feeder was down while Kafka compacted its topic. It then saved 12 of 210 records, and said nothing.

**Cause.** A record's key is its collection, so a compaction keeps one record of each. A consumer passes over the gaps.

**Fix.** The feeder refuses a topic whose `cleanup.policy` has `compact`. The policy may have been changed back, or be hidden from the feeder, so `LogCheck` also shows that each gap consists of aborted records and transactions' markers.

**Cost.** A fetch for each marker and each aborted batch. See [the feeder's design](../kafka-feeder-exactness.md).

**Test.** In `KafkaFaultsTest`, `aCompactedTopicIsRefused` and `soIsOneThatWasCompactedForAWhile`.
