# ROOM-9: A new analyzer was admitted without room to build the tail by it

**Found by** a model that read the fix of [ROOM-1](ROOM-1.md). Rank 2.

**How it showed.** In a test of the planner, a tail of 5 MB had been built in 10 MB, on a node with 140 MB free. Another analyzer was admitted, which can take thirty times those lines, and no room was kept for it.

**Cause.** The tail was taken to grow fourfold. But `whitespace` makes one term of a long code, and `folded` one of each letter. The planner has no analyzers, and a line's excess is for the one that it was checked by.

**Fix.** A new analyzer needs room for the most that any analyzer makes of a byte. We tried each character in four settings, found 142 under `german@2`, and allow 160. The room is kept from other rows until a version has the new settings.

**Cost.** On a node with little free memory, setting an analyzer gets a retryable `no_room` until the tail has been flushed. The call starts that flush.

**Tests.** `RoomCheckTest.aNewAnalyzerNeedsRoomForTheMostThatItCouldMakeOfTheTail`, which failed before. `TailChargesTest` checks the bound against the real analyzers.
