# MOVE-4: a delete by filter deleted rows of its collection's successor

**Found by** a model that tested final replies and cells.

**How it showed.** A delete had found 3,000 matches and waited for a paused worker. Its collection was dropped, and created in another cell with 4,000 matching rows. It deleted 3,000 of them.

**Cause.** A delete names the id of the collection that it searched, and each cell counted ids from 1.

**Fix.** A name's ids rise from cell to cell, by the floor that already raises its versions. That also holds for a pipeline's objects, which name the id too.

**Cost.** With cells, ids have gaps.

**Test.** `MovedNameTest.noCallTakesEffectTwiceOrAfterItsFence`.
