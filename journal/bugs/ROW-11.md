# ROW-11: a patch of the largest rows was acknowledged, and stayed blocked

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A node of 32 MiB had 4,500 rows of 4 KB among 45,000 tiny ones, and was 59% full. One batch patched the large rows. It got 200, could never be loaded, and held up all later writes.

**Cause.** A batch is given room for the largest rows that it could meet. But only rows of 8 KiB or more were known by size, and all others counted by the collection's average.

**Fix.** A segment now also counts its rows of over twice its own average, from 64 bytes on. The planner takes its other rows at their own average, since rows of one size may have segments to themselves. So no row counts as much less than half its size, and a patch is given room for two of each. That batch gets `no_room`, and is served in smaller ones. Serving it whole would take a compaction that stores patched rows before their patch is served, which was not tried.

Segments that 0.4.0 built have only the old counts. They count as if all their bytes were in rows of the largest size that they would not have listed, and a refused patch has them rewritten. `WriteAdmissionTest` has that case. A patch that 0.4.0 has already saved still needs room for its rows beside the old ones, since it is one change.

**Test.** `PatchRoomTest.oneThatPicksTheLargestOfSmallRowsIsRefusedAndSmallerOnesAreAllServed`, with the two kinds of row in the same writes and apart. Without the fix the patch got `{"change":130}`. It replaces a test that expected the collection to be blocked. `HeadroomTest.theRoomForPatchesHoldsUpNoMoveForSavedRows` now sends 2,750 patches, not 4,400, which is the same estimate now that its rows of 80 KB no longer count as 50.

**Cost.** On a full node, a large batch of patches is refused if it *could* meet large rows, even if it meets none. Every compaction reads the length of each value, and a segment's entry in the catalog may have a few more numbers. Neither was timed.
