# ROW-45: a row that a rebuild drops forgets the revision of a later patch

**Found by** the author of [ROW-43](ROW-43.md)'s fix, and shown on a cluster by a model that tested it. Rank 1. Open.

**How it shows.** A row has revision 5 when an empty draft begins, and the draft lacks it. The row then takes a patch at revision 10. After the publish, a whole row or upsert at revision 7 brings it back, though that line was ignored a moment before.

It needs a feed that is out of order. In order, that line comes before the patch, so the publish carries both over and keeps the row. No other row is affected, and the next rebuild drops this one again.

**Cause.** A publish lays on the revisions of the draft's start, and then the later writes. A patch of a row that is missing does nothing, so it leaves no revision.

**Options, none built.**

| option | why not |
| --- | --- |
| Lay the collection's newest revision beneath the later writes. | It would stop those writes themselves. |
| Follow each carried patch with a delete of the same revision, which is ignored if the patch applied. | The pair is no column patch, so every patched row would need its room twice. |
| Do that only for rows that the draft lacks. | It is the likely fix. The job that carries writes must then read the draft's ids, and so wait for the jobs before it. The reference model and the simulator need the rule too. |

**Test.** `RebuiltRevisionsTest.aRowThatTheDraftLacksKeepsTheRevisionOfALaterPatch` is expected to fail.
