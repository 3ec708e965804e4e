# HEAP-9: The receipts of calls other than writes were not charged

**Found by** a model that read the bounds on the catalog's heap. Rank 2.

**How it showed.** In a test of the planner, a catalog whose room for receipts was full took any number of further calls. A token that may write can make and discard drafts under ever new names, and each name stays for ten minutes in three entries.

**Cause.** Only writes and fences asked for that room, and it left those entries out.

**Fix.** `CallCharge` counts a call's receipts, and sixteen for each entry that it adds. When the room is full, each collection's calls have a share, apart from that of its writes. Creates have one together. Drops and calls about nodes or cells are never refused.

**Cost.** Past its share such a call gets `backlog` until the next minute.

**Test.** `HeapSharesTest.callsShareTheRoomForReceiptsWithTheNamesThatTheyLeave`, which failed before.
