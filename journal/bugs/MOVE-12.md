# MOVE-12: A move's last backup, run again, erased the only copy

**Found by** a model that tested moves by the manual's steps. Rank 1.

**How it showed.** After `backup --drop`, an application created the name again, so the restore said that it was in use. The operator repeated the backup, which exited 0 and deleted every file of the earlier one. The restore then brought back 0 of 3,000 rows.

**Cause.** A backup of one collection was matched by its name alone, and any later state of the same cluster could replace it.

**Fix.** It is replaced only by a backup of the collection with the same id. Each image that a run takes is checked, so a drop and create during the run is refused too. The manual says how to go on with the move.

**Cost.** A schedule that drops and creates a collection, and backs it up with `--collection`, needs a new location each time.

**Test.** `BackupUpdateTest.aCollectionsBackupIsNotReplacedByThatOfANamesake`, which failed before.
