# CLIENT-23: the Kafka feeder passed over deleted records in silence

**Found by** a model that tried the feeder's README against a real broker.

**How it showed.** A collection was rolled back to before its feed began, or created again, after Kafka had deleted its first ten records. The feeder went on, and the collection had 11 rows of 21.

**Cause.** Such a collection is at position 0, and the feeder took 0 to mean wherever the partition now begins. Only a later position made it stop.

**Fix.** A bookmark keeps the offset of each collection's first record, and position 0 means that offset. To seek offset 0 itself would have stopped the feeder for every collection that is created late on an old topic (`FeederTest`).
