# RESTORE-24: One failed update kept a backup's disk full

**Found by** a model that tested backups on a small file system. Rank 3.

**How it showed.** A large collection filled the disk during an update, and was then dropped. Three more updates failed, though the old and the new backup together needed 7.2 of 12 MiB.

**Cause.** Unused files were deleted only once a run had finished.

**Fix.** Before it copies, a run deletes the files that neither the previous backup nor its own image names. In a bucket they stay until a run finishes, since without a lock they may belong to a run that is about to commit. Making that run fail first would let frequent runs starve a long one.

**Test.** `BackupUpdateTest.whatAFailedRunLeftInADirectoryGoesBeforeMoreIsCopiedUnlessItIsStillOfUse`, which failed before.
