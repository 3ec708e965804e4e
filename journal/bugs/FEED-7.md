# FEED-7: a replay skipped records that had been saved

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** A rollback took a field away. The replay skipped the 30 records that named it, and they stayed lost when the field was added again.

**Cause.** Every record that got 400 counted as bad.

**Fix.** A bookmark keeps each collection's highest position, and the runs of records that were skipped. If any other record below that position is refused, its collection is held, and the log gives the ways on. Other collections go on.

**Cost.** A bad record that another feeder skipped, or this one before its bookmarks were lost or upgraded, also holds its collection in a replay.

**Test.** In `KafkaFaultsTest`, `aReplayHoldsARecordThatWasSavedAndSkipsOneThatNeverWas`.
