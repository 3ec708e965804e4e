# HEAP-4: A copy's synonyms are not charged to its node

**Found by** a model that fixed [HEAP-1](HEAP-1.md).

**How it showed.** In a test of the planner, a node of 4 MiB was given 7 MB of synonyms. No process was seen to end.

**Cause.** A node kept the definition of each collection that it held, outside its budget. The largest list of ordinary words takes about 90 KB, and equal lists count once. So a thousand copies with different such lists take 90 MB. Only the coordinators' room for definitions bounded that.

**Fix.** Each node's ledger counts the different lists of its copies and drafts, and rows stop that much earlier. An on-demand copy has its list in its own charge, and in the room that it needs to wake. Setting synonyms asks `RoomCheck`, and can get `no_room`. Deletes, and the loads of what is saved, keep their lines, so a `memory` collection that the last release filled is served as before.

**Cost.** A move or a new copy is not refused for its list: its node then takes fewer rows. At first the charge [kept a full sleeper from waking](WAKE-10.md). Fields and an own engine's settings are still charged only to the coordinators.

**Tests.** `HeapSharesTest.synonymsNeedRoomOnTheirNodes`, which was expected to fail, and the two before it.
