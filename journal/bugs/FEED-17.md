# FEED-17: without bookmarks, the lost end of a partition can go unseen

**Found by** a model that fixed [FEED-4](FEED-4.md).

**How it showed.** A collection's position was past an offset that Kafka had given to a new record with the same key. A feeder without bookmarks took that record for saved. It takes two losses: of a partition's end, and of the bookmarks before the feeder has noticed the first.

**Cause.** Only the bookmark has a mark of the last record. Without it, the feeder checks just that each position follows a record of its collection.

**Why it is open.** A position is one number, and a write has one source. The fix left to try is to save a mark with the position. Until then, keep the bookmarks on a disk that lasts.

**Test.** `KafkaFaultsTest.aFeederWithoutBookmarksSeesThatASavedOffsetHasAnotherRecord` is expected to fail.
