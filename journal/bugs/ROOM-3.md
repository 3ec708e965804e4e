# ROOM-3: A rollback without room is acknowledged

**Found by** a model that tested patches and drafts.

**How it showed.** On a node that was 82% full, a rollback to a checkpoint with 2,000 unstored patches got 200. It was never served, and even deletes were refused behind it.

**Cause.** A publish or rollback was weighed by its objects, without the rows that nodes build from its patches. Moves and repairs left those out too.

**Fix.** A rollback counts them by the estimate that a write of those patches would get. A publish counts what the draft's copies have built, and a new copy what the other copies have.

**Cost.** The estimate takes patches to meet the largest rows, so a rollback that would just fit can get `no_room`.

**Tests.** `RoomCheckTest`.

**What is still open.** Such a rollback that an earlier release saved waits until its nodes have more memory. Another rollback also ends the wait, as we saw on real processes. Storing the patched rows in the waiting edition would not do, since their segments must then load beside the ones that it shared with current. [Storing them with the copies let go](../turning-without-room.md) was built and served it, but forces the promotion. `RoomCheckTest` has the expected failure.

**In 0.7.0.** What is left is damage that an earlier release did, so it is [a step of the upgrade](../../docs/upgrading.md#damage-that-earlier-releases-did).
