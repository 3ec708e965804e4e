# RESTORE-21: A return to the right disks erases the backup

**Found by** a model that tested the fix of [a similar loss](backup-erased-after-old-disks.md).

**How it showed.** A group ran on old copies by mistake, took ten writes and was backed up. The right directories were put back. The next `backup` exited 0, and erased the only copy of those writes.

**Cause.** `Provenance.continues` compared the positions of two histories. The right disks' log was the longer one.

**Fix.** The catalog must also have every fork of the backup, and its last restart.

**Cost.** After such a return, backups need a new location.

**Test.** `BackupTest.aReturnToLongerDisksMayNotReplaceTheBackupOfOthers`, which fails without the fix.
