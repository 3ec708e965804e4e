# LOAD-2: a flood of one collection got its neighbours' writes refused

**Found by** the model that fixed [LOAD-1](LOAD-1.md), from a lead that new writes passed those that waited.

**How it showed.** In the simulator one collection got 1,000 small writes a second on a node that was 90% full. Of its nine neighbours' 60 writes, 27 got `backlog`.

**Cause.** All writes that waited for a node's room were in one queue, so each had the same chance, however few its collection sent. And a write that arrived just after room had come free took it before the queue was looked at.

**Fix.** In `WaitingAppends`, collections take turns at the room, and each has a share of the bytes that may wait. Free room goes to the queue before a new write is judged.

**Cost.** In that run the flood had 3,482 of 6,000 writes refused in place of 3,021. A collection that is alone may have 32 MiB waiting, where it had 64.

**Test.** `OverloadTest.aFloodOfOneCollectionHasNoWriteOfItsNeighboursRefused` fails without the fix.
