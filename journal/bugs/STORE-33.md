# STORE-33: dropping a collection did not free a full store

**Partly open.** The archive introduced it.

**How it showed.** A store had no room at all. A collection was dropped, and its files stayed.

**Cause.** No file is deleted until the archive has recorded that it is unused, so that the archive's latest state can always be restored. That record is a write, which a full store refuses.

**Fix.** `ReservedRoom` keeps files of noise in `archive/`. If a write of the archive fails while a drop waits, it deletes them and writes again at once. It makes them anew half a minute later. Earlier releases ignore those files.

| also weighed | why not |
| --- | --- |
| Delete anyway while the store refuses writes. | The archive's latest state would name deleted files. |
| Delete only the files of dropped collections, and leave those out of a restore. An empty file, which some full stores take, could record the drop. | The archive would have the drop without the writes before it. Whoever copies rows to another collection, drops the first and then loses the coordinators would have neither. |
| Use the reserve at the first failed write. | The log of small writes would take it before anyone had dropped anything. |

On real processes and a mock of S3 at its quota, a dropped collection's 17 files were gone after 3 s, beside small writes. So they were when the lone coordinator and the worker had restarted first.

**Cost.** The reserve is a sixteenth of the collections' bytes, rounded up to whole files of 1 to 8 MiB, and at most about an eighth of a coordinator's heap.

**What is left.** The reserve does not suffice if more than its size was written to the log since the store filled, if the store is over its quota by more than that, or if another writer takes the room between the two requests. No rule covers those. A store that takes no byte can restore only the states that it already has, and the latest of those names the dropped files. S3 cannot keep freed room for one writer. Then move the dropped collection's folder out of the store, as [the manual](../../docs/backup.md#the-archive) describes.

**Tests.** `ArchiveTest.aDropMakesRoomInAFullStore` was expected to fail. It now also has a backlog, fills the store twice, and checks that the latest state keeps its files. `aDropMakesRoomInAFullStoreHoweverMuchWasWrittenSince` is expected to fail.

**Weighed again** by a second model, which built nothing. A reserve as large as the most log that can wait would cover any backlog, but would take an eighth of a coordinator's heap from the smallest store. To refuse small writes once the backlog passes the reserve would lower their documented room in an outage. Neither covers a store that is over its quota.

**The larger reserve, tried.** A third model set it to at least twice the log that can wait. The expected failure still failed: its write overflows that log, so the archive needs a snapshot, whose size the reserve does not bound. It was left out. A reserve that follows the size of the catalog's snapshot has not been tried.
