# FEED-10: one mistyped key stopped every shop

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** The token was for `shop-*`, and one record had the key `shop_1`. The feeder stopped there at every start.

**Cause.** Every 403 stopped the feeder.

**Fix.** A collection whose status the token may not read is treated as one that does not exist. Its records stay unsaved in the bookmark, so a better token saves them later. A token that may read a collection and not write to it still stops the feeder.

**Cost.** None.

**Test.** In `KafkaFaultsTest`, `keysOfDraftsAndKeysOutsideTheTokenStopNobody` and `aTokenThatMayNotWriteSkipsNothing`.
