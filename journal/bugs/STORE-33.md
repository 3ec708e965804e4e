# STORE-33: dropping a collection did not free a full store

**Partly open.** The archive introduced it.

**How it showed.** A store had no room at all. A collection was dropped, and its files stayed.

**Cause.** No file is deleted until the archive has recorded that it is unused, so that the archive's latest state can always be restored. That record is a write, which a full store refuses.

**Fix.** `ReservedRoom` keeps files of noise in `archive/`. If a write of the archive fails while a drop waits, it deletes one and writes again, until the write succeeds. It makes them anew half a minute later. Earlier releases ignore those files.

The reserve is as much as the archive can need: its last snapshot, and twice the heap that tails may take. That covers all the log that can wait, and the snapshot that follows when the log overflows. If the collections take less, the reserve is their size. No drop could then free as much as the archive is waiting to write, so the store would stay full anyway.

| also weighed | why not |
| --- | --- |
| Delete anyway while the store refuses writes. | The archive's latest state would name deleted files. |
| Delete only the files of dropped collections, and leave those out of a restore. An empty file, which some full stores take, could record the drop. | The archive would have the drop without the writes before it. Whoever copies rows to another collection, drops the first and then loses the coordinators would have neither. |
| Use the reserve at the first failed write. | The log of small writes would take it before anyone had dropped anything. |
| Refuse small writes once the backlog passes the reserve. | It lowers their documented room in an outage. |
| A sixteenth of the collections' size, given back at once. This was the first fix. | A few megabytes of small writes, or any snapshot of a large catalog, outgrew it. A worker could also take all of it before the archive's next request. |
| At least twice the log that can wait. It was built. | It left out the snapshot, and took that much from the smallest store. |

On real processes and a mock of S3 at its quota, with 83 MB of segments, 4 to 5 MB of small writes were saved while the store was full. The dropped collection's files were then gone after 3 s with a lone coordinator, and after 2 s with three and a store 2 MiB over its quota.

**Cost.** A store whose collections take less than an eighth of a coordinator's heap holds as much again in reserve. A larger one holds that eighth, which is at most 2 GiB, and a snapshot's size.

**What is left.** The reserve does not suffice if the archive is waiting to write more than all collections take, if the store is over its quota by nearly the whole reserve, or if other writers take every file's room. It is also spent on the first drop, however little that frees. A store that takes no byte can restore only the states that it already has, and the latest of those names the dropped files. Then move the dropped collection's folder out of the store, as [the manual](../../docs/backup.md#the-archive) describes.

**Tests.** `ArchiveTest.aDropMakesRoomInAFullStore` has a backlog, fills the store twice, and checks that the latest state keeps its files. `alsoIfItNeedsASnapshotWithFullTailsOrAWorkerTakesTheRoom` fails in all three cases with the first fix. `aDropMakesRoomInAFullStoreHoweverMuchWasWrittenSince`, which writes more than its collections take, is expected to fail.
