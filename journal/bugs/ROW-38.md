# ROW-38: a draft got a feed of deletes and new rows refused

**Found by** a model that tested the fixes to drafts. The first fix of [ROW-33](ROW-33.md) caused it, and no release has it.

**How it showed.** A writer replaced rows by a delete and the new row in one body. Beside an empty draft it got `no_room` on nodes 70 to 82% full, also for a while after the draft was discarded.

**Cause.** That fix stored the two lines as steps. Those are built on the nodes and given room as patches are, by the largest rows that they could meet.

**Fix.** The row is stored whole, with the mark `REWRITTEN`, which stands for a delete and then the row. It takes the room of a row with a revision. A worker whose rules are out of date may still set the mark, which costs no more than that.

**Test.** `RewrittenRowsTest.itIsStoredWholeAndNeedsNoRoomForPatches`. Without the fix, one row asked for 440 bytes of patches where it should ask for none.

**Cost.** One more kind of mark in format 5.
