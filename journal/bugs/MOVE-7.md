# MOVE-7: a write after a move's last backup was lost

**Found by** a model that read the manual, which admitted it.

**How it showed.** A writer that had not been stopped got 200 between the last backup and the drop. The restored collection lacked its rows.

**Cause.** They were two commands, and the drop knew nothing of the backup.

**Fix.** They are one: `backup --collection NAME --drop`. It takes a write token before the backup and drops with that, so the catalog refuses the drop as late after any write or other change. It tries three times, and refuses a collection that has drafts.

That left the plain `drop`, which the earlier manual used. Restoring a spoiled collection also is a backup, later writes and a drop, so the caller must say which is meant. `backup --collection` now records its last write in the catalog. A drop after a later write gets 409, unless it has `discard_changes`. To record it only at the move's trial restore would spare repairs, but lose the writes of whoever skips that step.

**Cost.** Each try holds writes back for up to 2 s, as any drop does. A program that backs up single collections, writes to them and drops them must now pass `discard_changes`. A backup of the whole cluster records nothing, and no manual moves by one.

**Test.** In `MovedCollectionTest`, `theLastBackupDropsOnlyWhatItHas`, and `aMoveThatEndsWithAPlainDropLosesNoWrite`, which was expected to fail. `MoveRulesTest` adds a change of leader.
