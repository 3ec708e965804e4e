# ROOM-5: A node's stop fills the other copy's node

**Found by** a model that tested thousands of writes a second.

**How it showed.** One of two nodes was killed under small writes. The other went from 16% full to full, and saved writes waited for 14 to 19 s.

**Cause.** The dead node pins its last base for 20 s. The other copy kept every entry above that base's flush, and all that it had built on that base. The planner charges neither.

**Fix.** No version has a longer tail on a base than was in service when that base was superseded. So a copy keeps only that much for it. What it has built there is a cache, and goes once no search has read it for a second, or for a tick on a full node. With the first part alone, the tighter of the two reproductions still waited 19.5 s, and with both 0.2 s in one run and 6.2 s in another, in which the node still filled up.

**Cost.** A late search of a superseded base may have to build its tail again. The lines that such a base keeps are bounded by one tail, and are still not in the planner's ledger.

**Tests.** `LocalTailTest`.

**What is still open.** The planner gives a flushed tail's room to new writes while a pinned base still holds its lines. On a nearly full node those writes wait until the pin expires. `LocalTailTest.alsoIfTheOnlyRoomIsWhatTheFlushHasFreed` is expected to fail. It shows the node's side, and the wait of 6.2 s was not traced to it. What is left to try is to charge those lines until their base is released.
