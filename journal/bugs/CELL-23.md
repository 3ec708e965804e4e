# A restored cluster stood beside itself, and closed for good

**Found by** a model that tested the fix of [CELL-21](CELL-21.md), which had caused it.

**How it showed.** A restore into a standby cluster failed, and the standby was left running. The backup was restored into another cluster, whose own backup later went into the standby. That restore exited 0, and every call then got "a restore has put another cluster in this first cell's place".

**Cause.** The standby had answered the second restore, so that cluster recorded it as an original. The third restore inherited the record, and the standby took its own cell's report for a move from that original.

**Fix.** A restore leaves its own cluster out of that record. And a cluster is no original to one that it has since replaced, or was restored from, so it admits that one's cells.

**Test.** `BackupTest.aClusterThatAnsweredAfterItsOwnRestoreHadFailedIsNoCopyOfItself` printed "Expecting empty" without the fix, and `RegistrarTest.aCopysCellMovesToAnEmptyClusterBesideItThatHasSinceTakenItsPlace` got "this cell has joined a copy of that first cell".

**Cost.** None.
