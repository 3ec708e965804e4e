# STORE-33: dropping a collection does not free a full store

**Open.** The archive introduced it.

**How it shows.** A store has no room at all. A collection is dropped, and its files stay.

**Cause.** No file is deleted until the archive has recorded that it is unused, so that the archive's latest state can always be restored. That record is a write, which a full store refuses.

| weighed | why not |
| --- | --- |
| Delete anyway while the store refuses writes. | The archive's latest state would name deleted files. |
| Delete only the files of dropped collections, and leave those out of a restore. An empty file, which some full stores take, could record the drop. | The archive would have the drop without the writes before it. Whoever copies rows to another collection, drops the first and then loses the coordinators would have neither. |
| Keep a spare file, and delete it to make room for the record. | Not tried. Uploads that are being retried can take the room first, and a long outage ends with a snapshot, which may need more. |

**Why no rule is safe.** A store that takes no byte can restore only the states that it already has, and the latest of those names the dropped files. So any rule must give that state up, or find room for a later one. A reserve that always sufficed would be as large as the catalog with full tails, which can be over 1 GiB, and S3 cannot keep freed room for one writer.

**What to do.** Move the dropped collection's folder out of the store, as [the manual](../../docs/backup.md#the-archive) describes, which keeps every state restorable. On real processes and a mock of S3 that refused uploads, the archive had caught up 25 s after that folder went.

**Test.** `ArchiveTest.aDropMakesRoomInAFullStore` is expected to fail.
