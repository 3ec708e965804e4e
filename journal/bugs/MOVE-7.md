# MOVE-7: a write after a move's last backup was lost

**Found by** a model that read the manual, which admitted it.

**How it showed.** A writer that had not been stopped got 200 between the last backup and the drop. The restored collection lacked its rows.

**Cause.** They were two commands, and the drop knew nothing of the backup.

**Fix.** They are one: `backup --collection NAME --drop`. It takes a write token before the backup and drops with that, so the catalog refuses the drop as late after any write or other change. It tries three times, and refuses a collection that has drafts.

Every drop in a service with cells also [keeps a checkpoint for a day](../what-a-drop-keeps.md), and a restore into another cell is refused if it lacks that checkpoint's changes. That covers a plain drop after any kind of backup.

**Test.** In `MovedCollectionTest`, `theLastBackupDropsOnlyWhatItHas`, and `aWriteAfterAMovesLastBackupIsKeptByTheDropAndMissedByTheRestore`, whose backup of the whole cell was an expected failure. `DroppedCheckpointsTest` has each kind of late change.

## The attempts of 0.6.0

They refused the drop, and are all deleted.

`--drop` left the plain `drop`, which the earlier manual used. The repair of a spoiled collection also is a backup, later writes and a drop, so the caller has to say which is meant. `backup --collection` records its last write in the catalog. In a service with cells, a drop after a later write gets 409, unless it has `discard_changes` (`DropAfterBackup`). The refusal tells the owner of a spoiled collection to leave the backup alone, since another run would spoil that too.

A tester found that a scheduled backup of the same collection lifted the refusal. The record now names the location, and once there are two, no later backup lifts it (`aBackupToAnotherPlaceDoesNotMakeTheDropSafe`).

| also weighed | why not |
| --- | --- |
| Refuse in any cluster. | It was built first, as "Refuse the steps of a move that would leave something behind". A cluster without cells moves nothing, so its programs would break for no gain. |
| Record it only at the move's trial restore. | That would spare repairs, but lose the writes of whoever skips the step. |
| Let a check with `restore --as` lift it, as the sign of a repair. | One who moves a collection may check the backup in the same way. |
| Let a backup of the whole cell record it too. | Every drop in a service with nightly backups would need the flag, and no manual moves by such a backup. |

**Cost.** Each try of `--drop` holds writes back for up to 2 s, as any drop does. With cells, a program that backs up single collections, writes to them and drops them must pass `discard_changes`. So must one that drops an own engine's collection after such a backup and a restart of the coordinators, which moves its numbers.

**What it left.** A plain drop did not notice a backup of the whole cell.

**Two places with one name.** A tester lifted the refusal by a backup to another S3 server with the same bucket and prefix. A location's name now has its server (`BackupLocationTest`). The same path on two machines was still one place, so a backup of one collection now also leaves a random id in its location (`soIsTheSamePathOnAnotherMachine`). A copy of a backup has that id too, so a copy at the same path on another machine still passes for its original.

**Checkpoints and settings.** The record had only the last write, so a plain drop lost a newer checkpoint or field. It now has a digest of the last write, the definition, the copies, the quota, the residency and the checkpoints that do not expire (`DropAfterBackup.contentsOf`). `MovedNameTest.soMustOneThatWouldLoseACheckpointOrAField` failed before.

**An attempt for backups of the whole cell.** 9b055998 had such a backup record every collection, and the expected failure then passed. But the catalog cannot tell a move's drop from an ordinary one after a nightly backup. So with cells nearly every drop of a collection in use got 409, and the released clients, which cannot send `discard_changes`, could not drop one at all. Programs would also learn to pass it always, which would void the refusal in real moves. No manual moves by a backup of the whole cell, so we judged that new bug the worse one, and took the attempt back.
