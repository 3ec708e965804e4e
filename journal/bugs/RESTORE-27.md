# RESTORE-27: a pipeline's change from before a restore deleted an own engine's restored rows

**Found by** a model that tested the fix of [RESTORE-1](RESTORE-1.md). Rank 1.

**How it showed.** In two ways, with pipelines left running as the manual allows.

- A pipeline merged a segment with its list of deleted rows. The operator went back to before that delete while the merge ran. The file was uploaded afterwards, and the compaction deleted the restored rows again.
- A pipeline sealed a new segment, and then sent a seal that only removed the old one. The restore lost the first. The client's retry of the second was saved, and left no segment.

**Cause.** A change was dated by its files' upload epoch. That is the time of the upload, and not of the listing that the change was worked out from. A seal without files had no date at all.

**Fix.** A restore or forced start gives all of an opaque collection's segments new ids (`SegmentRenumbering`). Whatever was listed before it then names segments that are gone, and gets 409.

| also weighed | why not |
| --- | --- |
| Have a change carry the history number of its listing. | It protects no pipeline that was written for an earlier release, nor one that forgets. |
| Show other ids in listings, and keep the catalog's. | Status and errors would name a segment by another number than the listing does. |
| Refuse for ten minutes after a restore. | A merge can take longer. It remains below feature level 2, for every change without files. |

**Cost.** A pipeline that remembers ids must list them again after a restore. The replay of a restore differs, so it needs feature level 2. Below that, a file that is uploaded after the restore still passes.

**Tests.** `BegunBeforeABreakTest` has every kind of change that names a segment, across each kind of break, and changes that were waiting at the break.

**In 0.7.0.** The rest went with feature level 1, and so did the ten minutes of refusals. A restore always lands in a catalog of level 2 or 3, which both give new ids. One way remained: a forced start on a log of level 1 is logged before the level can be raised. So it is logged with the raised catalog, as a catch-up is. `CatalogReplicaTest.aForcedStartOnALogOfLevel1GivesAnOwnEnginesSegmentsNewIds` tests that.
