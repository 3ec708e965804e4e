# RESTORE-33: a pipeline's older change deleted the rows of a collection that was restored alone

**Found by** a model that tested the operator's tools. Rank 1.

**How it showed.** An opaque collection was dropped, and put back with `restore --collection`. A pipeline had listed its segments before, and took the collection's id from the build rules when it submitted. Its merge deleted the restored rows again, and its seal that only removed the old segment left the collection empty.

**Cause.** The fix of [RESTORE-27](RESTORE-27.md) renumbered segments only in the restore of a whole catalog. The restore of one collection relied on that collection's new id, which a pipeline may fetch afresh.

**Fix.** `SavedCollection.into` renumbers them too. Its record carries the finished state, so it needs no feature level.

The other ways back were read. A backup, the archive and a forced start pass through `Restore.into`. A rollback, a publish and a draft's copy give new ids in `CollectionEdit.rename`. A start on [older disks](LOG-33.md) that nothing reveals keeps the ids, since it looks like any restart.

**Cost.** A pipeline that remembers ids must list them again after its collection has moved to another cell.

**Test.** `BegunBeforeABreakTest.norOnceItsCollectionIsRestoredAlone` failed before.
