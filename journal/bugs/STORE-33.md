# STORE-33: dropping a collection does not free a full store

**Open.** The archive introduced it.

**How it shows.** A store has no room at all. A collection is dropped, and its files stay.

**Cause.** No file is deleted until the archive has recorded that it is unused, so that the archive's latest state can always be restored. That record is a write, which a full store refuses.

| weighed | why not |
| --- | --- |
| Delete anyway while the store refuses writes. | The archive's latest state would name deleted files. |
| Keep a spare file, and delete it to make room for the record. | Not tried. Uploads that are being retried can take the room first, and a long outage ends with a snapshot, which may need more. |

**What to do.** Give the store some room, as [the manual](../../docs/backup.md#the-archive) describes.

**Test.** `ArchiveTest.aDropMakesRoomInAFullStore` is expected to fail.
