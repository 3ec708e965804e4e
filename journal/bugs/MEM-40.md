# MEM-40: Conditional deletes that match nothing lock a full node

**Open.** **Found by** a model that tested the fix of [WAKE-9](WAKE-9.md). Rank 2. The last release does it too.

**How it showed.** A full node of 8 MiB took 12,000 deletes whose `_if` no row passed. Even single plain deletes then got `no_room`, and an ordered compaction lacked room.

**Cause.** A compaction writes the outcome of each id that has an edit. For a delete that was ignored, that is a second copy of the whole row. So the deletes' segments can go only by a rewrite that grows, for which a full node has no room. We saw the growth on the real engine, and infer the rest.

No fix has been tried. What is left to try is to write nothing for an id whose edits were all ignored.

**Test.** `RewriteSizeTest.deletesWhoseConditionsFailedLeaveNothing` is expected to fail.
