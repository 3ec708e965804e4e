# FEED-8: a transaction's marker stopped the feeder for good

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** All records were saved, and then expired. At its next start the feeder said that records were missing.

**Cause.** The bookmark was the offset after the last record, which was that of the transaction's marker.

**Fix.** The bookmark is the consumer's position, which is past the marker.

**Cost.** None.

**Test.** In `KafkaFaultsTest`, `transactionsLeaveNoGapThatStopsIt`.
