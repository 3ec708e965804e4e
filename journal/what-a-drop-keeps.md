# What a drop keeps

## The problem

A collection moves between cells by a backup, a drop and a restore. A write between the first two was acknowledged and lost ([MOVE-7](bugs/MOVE-7.md)). 0.6.0 refused the drop if a backup of that collection alone lacked something. Testers got round that four times: by a scheduled backup, by two places with one name, by a later checkpoint or field, and by a backup of the whole cell. The last had no fix, because a drop cannot know whether it is part of a move, or which backup will be restored.

The restore knows both. So the drop now destroys nothing for a day, and the restore compares.

## The design

- **The drop's own record keeps the collection's state** in the catalog (`DroppedCollection`), so no crash can come between the two. It is what a backup would take, less automatic checkpoints. The sweep and the archive count its files as used. Its day is counted in the catalog's age, which no restore or restart moves.
- **The command asks the other cells** for their checkpoints of that name, and compares a digest of the id, the last write, the settings and the named checkpoints (`MoveCheck`). It asks before it copies, so that a refusal changes nothing. It asks again once the name has left its cell, since the drop may come between.
- **Checkpoints are kept by id.** A writer may create the name again, and the drop of that namesake must not hide the first. Those with a lower id than the restored collection's came before it and do not count, or a collection could not move twice in a day.
- **The way back is a backup** of the checkpoint, with `--dropped ID`. It is an ordinary backup, so it needs no second kind of restore, and it can update the location that was too early.

| also weighed | why not |
| --- | --- |
| The digest travels with the name through the first cell, as its fences do. | It would spare the command a connection. But a restore with `--as` moves no name, and a name that was created and dropped elsewhere meanwhile would have to carry every earlier cell's digests. |
| The drop renames the collection, and puts it to sleep. | Every listing, quota, planner pass and name rule would need an exception. |
| `backup --collection` takes the checkpoint when there is no such collection. | A scheduled job would overwrite the good backup of a spoiled collection, between its drop and its repair. |
| `drop --discard-changes` of a missing name frees its checkpoints. | After a move the same command drops the live collection. A call about a missing name also checks no token, so a late one could free a newer checkpoint. `dropped --discard` takes an id. |
| The oldest checkpoint gives way when the heap's share is full. | It may be the only copy of a move's last writes. The drop is refused, and names its way out. |
| Every cell must answer the restore. | One that is down would stop repairs in all the others. Only the backup's own cell must. |
| Keep them without cells too. | Nothing moves there, and `--history` is the way to undo a drop. |

## What it costs

- A dropped collection's files stay for a day, also after a move that lacked nothing. A drop that is meant to free a full store needs `--discard-changes`.
- The checkpoints may take a sixteenth of a coordinator's heap. A small collection is charged about 3 KB, so with a heap of 2 GiB a cell takes some 40,000 plain drops a day. That is from the charges, and was not measured.
- The restore of one collection must reach the coordinators of the backup's cell, if that is another cell of this service.

## What it leaves

- Drafts go with the drop, as they do without cells. 0.6.0 refused a plain drop with drafts after a backup. Now only `backup --drop` does.
- A cell other than the backup's that the command cannot reach is not compared. It matters only if the backup is from before an earlier move.
- It needs feature level 3. Between the upgrade and its finalizing, a plain drop neither keeps anything nor is refused.

## What it deleted

`DropAfterBackup`, the call by which a backup told the catalog of itself, and the ids and hashes that told backup locations apart. No drop is refused for a backup any more, so the repair of a spoiled collection needs no flag. `BackupMark` stays only to replay 0.6.0's records, which count in the catalog's digest.
