# ROOM-10: Writes needed no room while a shard's only copies were down

**Found by** the simulator's `LoadCheck`, with seeds 219 and 779. Rank 2.

**How it showed.** A node with a collection's only copy lost its connection for a moment. Meanwhile 1.6 GB was acknowledged for its budget of 1 GB.

**Cause.** A node that is down stopped no write, so that a full dead node would not stop collections that have other copies. With no other copy, nothing was asked at all.

**Fix.** A write must also fit on a copy that is down, if some of its shards have no copy on a node that is up. That holds for small writes too.

**Cost.** While all copies of a shard are down and one of their nodes is full, its writes get `no_room` until a copy is back or has been made elsewhere.

**Test.** `RoomCheckTest.writesNeedRoomOnAShardsOnlyCopyWhileItsNodeIsDown`, which failed before.
