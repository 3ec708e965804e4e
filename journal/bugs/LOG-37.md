# LOG-37: the commands that move a collection did not wait for the archive

**Found by** a model that had not written [the wait](../replying-from-the-archive.md), by reading, and then on real processes. No release promised it.

**How it showed.** With `--acknowledge store` and an archive that could not be written, `restore --collection` and `backup --drop` succeeded. Had the disks then gone back to older copies, the restored collection would have been gone, and the dropped one back beside its successor in another cell. A lone coordinator has the same code.

**Cause.** Only the calls of nodes and workers passed through `Acknowledgements`. The commands have their own way to the planner.

**Fix.** Their drop and their last step pass through it too, so the restore also needs the lease. The restore of a whole cluster from a backup waits for the archive too, and tells the operator to keep the backup if that fails. A restore from the archive does not wait. Its nodes may join only afterwards, and its source stays in the store until the new archive has begun.

**Test.** `LeaseTest.theCommandsThatMoveACollectionWaitForTheArchiveToo`. Without the fix both commands succeeded. `aWholeRestoreWaitsForTheArchiveToo` has the whole restore.
