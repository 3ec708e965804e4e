# ROW-45: a row that a rebuild drops forgets the revision of a later patch

**Found by** the author of [ROW-43](ROW-43.md)'s fix, and shown on a cluster by a model that tested it. Rank 1. Fixed at feature level 3.

**How it shows.** A row has revision 5 when an empty draft begins, and the draft lacks it. The row then takes a patch at revision 10. After the publish, a whole row or upsert at revision 7 brings it back, though that line was ignored a moment before.

It needs a feed that is out of order. In order, that line comes before the patch, so the publish carries both over and keeps the row. No other row is affected, and the next rebuild drops this one again.

**Cause.** A publish lays on the revisions of the draft's start, and then the later writes. A patch of a row that is missing did nothing, so it left no revision.

**Fix.** A patch that took effect in the collection leaves its revision in the draft, with or without a row. The job that carries it sets one flag on its step, and `RowHistory`, which nodes and compactions share, then takes it as a delete where there is no row. A compaction dates that revision like any deleted row's. The rule covers empty drafts, copies that deleted the row, and replays with deletes by filter. The simulator and the reference model say the same in another way: they follow the patch with a delete of the same revision.

| other option | why not |
| --- | --- |
| Lay the collection's newest revision beneath the later writes. | It would stop those writes themselves. |
| Follow each carried patch with a delete of the same revision, which is ignored if the patch applied. | The pair is no column patch, so every patched row would need its room twice. |
| Do that only for rows that the draft lacks. | The job that carries writes must then read the draft's ids, and so wait for the jobs before it, while a publish holds writers back. |

**Cost.** Release 0.6.0 would pass over the flag, so an object that has it says format 8, and none is written below feature level 3. Patches that were carried over before the level was raised are [carried again](ROW-46.md) by the publish. The exception is a following copy that has itself deleted the row. It mixes carried writes with its own, so they cannot be lifted off, and the upgrade page says to make it again.

**Tests.** `RebuiltRevisionsTest.aRowThatTheDraftLacksKeepsTheRevisionOfALaterPatch` on a cluster, and `CarriedRevisionsTest` for each way of carrying, for expiry and against a model.
