# A group on old disks could erase the backup of what it had lost

**Found by** a model that read the fix of [LOG-33](LOG-33.md) for other examples.

**How it showed.** All coordinators started on copies from before the last backup, and no node was left to show it. Once the new log was as long as the old, the next `backup` replaced that one, which had the lost writes.

**Cause.** `Provenance.continues` looked only at forced breaks. A restart logs the lighter skip.

**Fix.** It also refuses if a restart since the backup went on from before it, which is how the archive tells a new history. A catalog remembers its last 16 restarts, and at first the refusal lasted only for that many. It now also refuses if a restart since the backup may be forgotten, and the archive then begins a new history.

**Cost.** After 16 restarts of a lone coordinator or a majority between two backups, the next needs a new location.

**Test.** `BackupTest.aGroupThatRestartedOnOlderDisksMayNotReplaceItsBackup`, which fails without the fix.
