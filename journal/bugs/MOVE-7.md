# MOVE-7: a write after a move's last backup was lost

**Found by** a model that read the manual, which admitted it.

**How it showed.** A writer that had not been stopped got 200 between the last backup and the drop. The restored collection lacked its rows.

**Cause.** They were two commands, and the drop knew nothing of the backup.

**Fix.** They are one: `backup --collection NAME --drop`. It takes a write token before the backup and drops with that, so the catalog refuses the drop as late after any write or other change. It tries three times, and refuses a collection that has drafts. A plain `drop` is unchanged, since restoring a spoiled collection also is a backup, later writes and a drop.

**Cost.** Each try holds writes back for up to 2 s, as any drop does.

**Test.** `MovedCollectionTest.theLastBackupDropsOnlyWhatItHas`.

**What is open.** A move that ends with a plain `drop` still loses those writes, since nothing tells it from the repair of a spoiled collection. `MovedCollectionTest.aMoveThatEndsWithAPlainDropLosesNoWrite` is expected to fail.

**An attempt, not kept.** 8db96fff refuses a plain drop of a collection that was backed up by itself and written since, unless the caller asks to discard. It never ran on real processes, its test overwrote another class of the same name, and it would refuse drops that programs of earlier releases make. It is still the fix to try.
