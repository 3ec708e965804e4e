# WRITE-10: Two compactions each dropped a row for the other's copy of it

**Found by** a model that tested the core against its promises, from a lead that another had read.

**How it showed.** A pipeline compacted a segment of rows together with a patch segment, and `compact` followed at once. 200 of 17,800 rows were then in no segment. It needed no fault. Nodes that were running still counted them, until they loaded the collection afresh.

**Cause.** Two compactions can each store the same settled row, as in [ENGINE-29](ENGINE-29.md). A third dropped the first twin, since it saw the second. The pipeline joined the second with a later patch into a list of steps. A fourth job still saw the first twin, and so passed over the row in that list. All that it saw of its inputs was a column patch, so it pruned them, and kept only the patch.

**Fix.** Whether the inputs have only column patches is judged from the inputs alone. If they have a whole row, the id is settled, which stores that row again.

**Cost.** Pruning parses each of its patches twice.

**Test.** `PatchPruningTest.twinRowsAreNotEachDroppedForTheOther`, which failed before. A random test of one id under many overlapping jobs did not find it in 150 seeds, and was not kept.
