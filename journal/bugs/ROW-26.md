# ROW-26: a large batch of patches was refused on a node that had room

**Found by** a model that tested the fix of [ROW-11](ROW-11.md), which widened it.

**How it showed.** A quarter of 60,000 rows shared 60 keywords of 100 bytes, and the node was 6% full. One batch patched a number in 20,000 rows, and got `no_room` for as long as it was sent.

**Cause.** A large row counted by what it would take alone, since the rows that a patch picks may share no value. Rows that do share theirs were so counted many times over.

**Fix.** `RowSizes` charges the keywords that a segment's large rows share to the first few of them, until each is paid for once. Any rows of it thus still take no more than as many of the largest, and the catalog needs nothing new. Capping a segment's rows at its length was simpler, but would still have refused such a batch on a half full node.

**Test.** `PatchRoomTest.keywordsThatRowsShareCountOnceAgainstTheirPatches` failed with `no_room`. ROW-11's cases are unchanged.

**Cost.** A build reads the keywords of its large rows once or twice more. It was not timed.
