# FEED-16: a feeder can skip a rolled-back record that it never saw saved

**Found by** a model that fixed [FEED-13](FEED-13.md).

**How it showed.** A record was saved, and a rollback removed it and its field. A feeder without bookmarks logged it as bad and skipped it, so it did not come back with the field. By the code, so does one whose bookmarks lack that key in that partition, and a second feeder that lags behind the first with no restart or failed call. So does one whose coordinators were started on older copies of their disks, if those lack only changes that it never heard of: that looks like a clean restart.

**Cause.** A collection does not say how far a source had come before a rollback. The feeder can only infer that from what it has seen.

**Why it is open.** Holding every refused record of a collection that was ever published or rolled back would let each bad record stop its feed. The fix left to try is for the catalog to keep the highest position of each source, and for the status to show it. Until then, add the field again before the replay, or roll back again and add it before the next record.

**Test.** `KafkaFaultsTest.aFeederWithoutBookmarksHoldsARecordThatAnotherHadSaved` is expected to fail.
