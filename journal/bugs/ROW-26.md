# ROW-26: a large batch of patches is refused on a node that has room

**Open.** **Found by** a model that tested the fix of [ROW-11](ROW-11.md), which widened it.

**How it shows.** A quarter of 60,000 rows share 60 keywords of 100 bytes, and the node is 6% full. One batch patches a number in 20,000 rows, and gets `no_room` for as long as it is sent. Nothing is saved or lost.

**Cause.** A large row counts by what it would take alone, since the rows that a patch picks may share no value. Rows that do share theirs are so counted many times over. That held only for rows of 8 KiB or more, and now holds for any of twice its segment's average.

**Why it is open.** A better bound would count each segment's shared values once, which needs more in the catalog, and there was no time to try that. The fix stays, since the old bug acknowledged a batch that then held up all later writes. Smaller batches are taken.

**Test.** `PatchRoomTest.keywordsThatRowsShareCountOnceAgainstTheirPatches` is expected to fail.
