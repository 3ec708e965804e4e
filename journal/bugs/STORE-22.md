# A full backup volume failed a restore at the worst moments

**Found by** a model that tested the store's fixes, as a lead from reading.

**How it showed.** A restore that could not write its note into the backup failed after it had evicted the old cluster, so neither served. If only the second note failed, it exited with an error though it had taken effect, and could not be run again.

**Cause.** The first note came after the eviction, and the second was treated as part of the restore.

**Fix.** The backup takes its note before anything is taken from another cluster. A failure of the last notes is a warning.

**Test.** `BackupTest.aBackupThatFailsToTakeANoteTakesNothingAndFailsNoRestoreThatIsDone`, which without the fix finds the old cluster's mark gone.

**Cost.** A restore that is refused at the eviction leaves a note. A full volume still stops a restore until it has room for one small file, or is read-only.
