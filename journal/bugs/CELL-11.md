# During a clash, the repeat of a saved write got a final 409

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** A write was saved, and a cell with the same name joined. The write's repeat got 409, which says that no attempt took effect. Its row was served once the clash was cured.

**Cause.** The fix of [CELL-5](CELL-5.md) refused every call about the name as a conflict, before any receipt was looked at.

**Fix.** A clash is 503 `unavailable`, which leaves the outcome open. A repeat after the cure settles it, if its collection is the one that stayed.

**Test.** `RegistrarTest.aNameThatTwoCellsHaveStopsOnlyItselfUntilOneDropsIt`, which without the fix failed on "an earlier attempt may be saved". `CellCuresTest.ofTwoCollectionsWithOneNameTheOperatorKeepsOneAndItsVersionsStillRise` repeats such a write through both cells.

**Cost.** Clients retry until their deadline before they report the clash.
