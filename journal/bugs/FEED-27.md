# FEED-27: one late record slowed every later backlog of a spread key

**Found by** a model that tested the Kafka feeder against real brokers. Rank 2.

**How it showed.** A key had a backlog of 400,000 records in four partitions. They were saved in 89 s. With one early record of each partition 10 minutes late, 2,488 were saved in 120 s.

**Cause.** [FEED-19's fix](FEED-19.md) kept one number for each track: the most by which its timestamps ever fell. For every write, each other partition was read that far ahead. The number never fell, and was unbounded after an upgrade from an earlier feeder's bookmark.

**Fix.** `Timeline` sums up a track's timestamps in at most eight stretches, and each fall starts one. `Merge` reads each stretch of unsaved records by itself, and only if it can hold a record older than the write's. A ninth stretch joins two others: saved ones first, and then those that give the least lateness. A join only widens a bound, so the order is as exact as before.

| also weighed | why not |
| --- | --- |
| Forget a lateness once its record is saved. | A late record at the end would still slow the whole backlog, and one from the future makes every later record late. |

**Cost.** A track takes up to eight stretches in its bookmark, whose format 2 is unreleased. A backlog with more than seven large falls in one partition is still read again for each write, within the joined stretches. So may be a replay after a rollback, and the backlog that an earlier feeder had scanned. Each ends once those records are saved.

**Rerun.** The same backlog was saved in about 65 s, with a kill of the feeder on the way. That is one run.

**Not settled.** In one run with failing brokers, 5,979 rows still differed 90 s after the load. Its bookmarks were behind, a track's lateness was 24 s, and the ten rows that it printed were absent, not wrong. That suits this bug, and a loss would more likely have left the bookmarks at the end. Its data was not kept, so this is not proved.

**Test.** `CollectionFeedTest.oneRecordOutOfOrderDoesNotHaveTheBacklogReadForEachWrite` counts reads. Its four cases made over 2,600 without the fix, and may make 450. `aReplayKeepsTheOrderOfRecordsThatWereLateAndSaved` guards the joins, and passed before the fix too.
