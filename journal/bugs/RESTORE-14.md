# RESTORE-14: a backup on a full disk could not be restored

**Found by** a model that tested the operator's tools.

**How it showed.** `restore` failed with "No space left on device". A failed update can be what has filled the disk.

**Cause.** A restore leaves a note in the backup, and did without it only if the backup was read-only.

**Fix.** It also does without if the disk is full. Any other failure, such as a lack of inodes alone, changes nothing and says to make the backup read-only.

**Cost.** A later restore does not learn of this one from the backup, as with a read-only one.

**Test.** `BackupTest.aBackupOnAFullDiskIsRestoredWithoutANote`.

A second model took the fix out, and saw that test fail.
