# FEED-16: a feeder skipped a rolled-back record that it never saw saved

**Found by** a model that fixed [FEED-13](FEED-13.md).

**How it showed.** A record was saved, and a rollback removed it and its field. A feeder without bookmarks logged it as bad and skipped it, so it did not come back with the field. So did a second feeder that lagged behind the first.

**Cause.** A collection did not say how far a source had come before a rollback. The feeder could only infer that from what it had seen.

**Fix.** A rollback or publish notes how far each source had come (`FurthestPositions`), and status shows it. The feeder asks again after a record is refused, and skips it only if the collection never got that far. Where the collection cannot say, as after a restore or a rollback below feature level 2, the whole backlog is in doubt. See [the feeder's design](../kafka-feeder-exactness.md).

**Cost.** One status call for each bad record, and one number for each source that is behind.

**Test.** `KafkaFaultsTest.aFeederWithoutBookmarksHoldsARecordThatAnotherHadSaved`, which was expected to fail, `CollectionFeedTest` and `SourceHistoryTest`.

**Not covered.** Coordinators that start unnoticed on older disks forget this too, as they forget the writes ([LOG-21](LOG-21.md), [LOG-33](LOG-33.md)).
