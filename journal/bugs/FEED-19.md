# FEED-19: another row's timestamp let an old price overwrite a new one

**Found by** a model that tested the Kafka feeder against real brokers.

**How it showed.** One row's record had a timestamp 5 s ahead. Behind it was another row's old price, whose new price was in a second partition. The row ended at the old one.

**Cause.** The merge took timestamps to rise within a partition.

**Fix.** A record waits for the older records of its own rows in other partitions. The scan notes by how much a track's timestamps ever fall, which says how far to look, in Kafka if need be. If every partition's next record waits, no order suits both offsets and timestamps, and the collection is held. Ordering tracks by their lowest unsaved timestamp would not do: it lets a late record pull newer ones of other rows ahead.

**Cost.** A spread key whose timestamps are far out of order has its backlog read again for each write. One late record was enough for that until [FEED-27](FEED-27.md).

**Test.** In `CollectionFeedTest`, `eachRowKeepsItsOrderWhateverTheClocksOfOtherRows` and the test after it.
