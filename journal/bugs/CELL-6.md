# A cell's backup could not be restored a second time

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** After the whole service had been restored, `restore` of the same backup into a new cell exited 0, and the first cell refused that cell.

**Cause.** New coordinators that had joined by themselves kept their own origin through the first restore, so the backup was a stranger's from then on. Nobody asked the first cell.

**Fix.** A restored cell takes its backup's origin, and the first cell agrees to that before the restore is logged. Where 0.4.0 has left another origin, the refusal names the cure, `forget-cell`.

**Test.** `RegistrarTest.aBackupIsRestoredAgainAfterTheWholeServiceWas`, and `anotherCellsBackupTakesItsPlaceOnceThatIsForgotten` for the cure. With the old origin kept, the first printed "other coordinators are cell east, and this is not their backup".

**Cost.** None beyond [CELL-2's](CELL-2.md).
