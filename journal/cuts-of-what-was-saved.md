# What a cut holds, and what it costs

## The problem

Checkpoints, drafts and backups took current and the waiting *seals*. A pipeline's compaction or swap was treated like the cluster's own, which can always be made again. An opaque one cannot. With an engine that was slow to load, a rollback, a draft and a restore each came to 1,100 where the acknowledged changes made 1,027. A file that was missing for 8 s made the planner discard the change, and status said `settled`.

Checkpoints also shared their segments only on the heap. A snapshot wrote each one out whole, logged bytes included, and a restart read them back apart. Sixteen collections of 200 KB with 100 checkpoints each ran a coordinator of 256 MiB out of heap, and twelve passed the largest message, which stopped backups.

## One question

`Waiting.isRecomputableIn` says whether the cluster could make a change again. Cuts, backups, and every place that discards ask it. A pipeline's index for the built-in engine counts as recomputable: any compaction builds it again from the rows.

A change that is never discarded needs a way out, or a lost file would hold its inputs for ever. The pipeline may submit another in its place. The first version allowed that for any overlap, as soon as one node reported the file lost. The model-based test showed two racing compactions both acknowledged and one gone, after one node's read was damaged twice. Now the file must have been gone for 2 s on every copy of a shard, and the new change must have all the old one's inputs.

An old `Drafted` record must still copy only the seals, since later records name the draft's segments by id. So a log entry replays with the format that it was written in. A flag on each record would have done too, but every later change of meaning would have needed its own.

## Sharing on disk

| option | why, or why not |
| --- | --- |
| A checkpoint as a difference from the one before | Deleting one rewrites its neighbour, and drafts and retained versions still repeat. |
| Jackson's object ids | They do not work for records. |
| Intern while reading | Mends the heap, and leaves the file and the message as large as before. It is kept for format 2. |
| **Write a shared value once, and then its number** | The heap after a restart has the shape that it had before. 1,600 checkpoints of 3.2 MB make a snapshot of under 3 MiB. |

A catalog now goes to and from a backup in parts of 4 MiB, by way of a file.

## The charge

Checkpoints of different rows share nothing, and each may keep 2 MiB of logged bytes. So they are charged to an eighth of the heap. Each pays for what its predecessor lacks. That is an upper bound on exact reference counts, and needs no table as large as the catalog. A publish or rollback is never refused for its automatic checkpoint: older automatic ones of that collection go early.

The better cure is to move a checkpoint's logged bytes to the store. It needs a new job and a record that renames objects under several versions, and was not built.
