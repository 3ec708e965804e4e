# ROOM-5: A node's stop fills the other copy's node

**Found by** a model that tested thousands of writes a second.

**How it showed.** One of two nodes was killed under small writes. The other went from 16% full to full, and saved writes waited for 14 to 19 s.

**Cause.** The dead node pins its last base for 20 s. The other copy kept every entry above that base's flush, and all that it had built on that base. The planner charges neither.

**Fix.** No version has a longer tail on a base than was in service when that base was superseded. So a copy keeps only that much for it. What it has built there is a cache, and goes once no search has read it for a second, or for a tick on a full node. With the first part alone, the tighter of the two reproductions still waited 19.5 s, and with both 0.2 s in one run and 6.2 s in another, in which the node still filled up.

**Cost.** A late search of a superseded base may have to build its tail again.

**The rest.** The planner gave a flushed tail's room to new writes while a pinned base still held its lines, so on a nearly full node saved writes waited until the pin expired. A node now reports those lines, and the ledger counts them as held. No compaction or seal is loaded into their room. A small write that would need it waits unsaved for 2 s, and then gets `backlog`. Deletes are still taken.

Dropping those lines would spare that refusal, but would free what an admitted search may read. Moving them to disk would not end it, since the same pin holds replaced segments too. The wait of 6.2 s was not traced to this cause.

**Tests.** `LocalTailTest` and `TailRoomTest`. The expected failure asked a node to serve an entry in room that it did not have. It now asks for the report, and `noSmallWriteIsSavedIntoRoomThatPinnedLinesHold` checks that no such entry is saved.
