# A drop got 429 after it had taken effect

**Found by** a model that tested recorded histories under faults.

**How it showed.** Slow readers held a node's room for replies. A setting and a drop, whose replies were over 64 KB, got 429, which says that a call has not taken effect. Both had.

**Cause.** A reply that found no room was replaced by the room's refusal. The planner did the same when the listing that answers a drain found its queue full.

**Fix.** In both places a failure after the effect goes through `TidemarkException.afterEffect`, and is a 503 that says that the call has taken effect. To send the reply regardless would have left the room without a bound.

**Test.** `StalledClientsTest.aCallThatHasTakenEffectIsNotDeniedForLackOfRoomForItsReply` and `ListingsTest.aDrainWhoseListingFindsNoRoomIsNotSaidToHaveHadNoEffect`. Without the fix they got 429 and `OVERLOADED`.

**Cost.** None.
