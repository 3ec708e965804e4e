# FEED-11: a quiet shop's rollback stopped the feeder

**Found by** a model that read the feeder. Another then showed it against a real broker.

**How it showed.** A shop went back to a position that was older than all that Kafka had. Every later record of that shop was still there, yet the feeder stopped.

**Cause.** The replay began at the position, and not at the shop's next record.

**Fix.** A bookmark keeps the eight widest gaps between a collection's writes that Kafka's start has not passed. A replay from such a position begins after the gap. From any other expired position, nothing shows that no record is missing, so the feeder stops.

**Cost.** Up to eight pairs of offsets for each collection.

**Test.** In `KafkaFaultsTest`, `aQuietShopCanGoBackToAPositionThatHasExpired`.
