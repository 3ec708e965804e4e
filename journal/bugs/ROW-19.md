# A publish after many deletes by filter filled the catalog

**Found by** a model that recorded histories under faults.

**How it showed.** Beside a draft of 100 rows, the collection got deletes by filter. After 168 the publish still got 503 two minutes on, and after 4,000 another collection saved nothing for 8 to 36 s, on an overloaded machine. In the catalog alone, 300 deletes between 300 writes made 90,901 segments in one record.

**Cause.** Each delete was carried as two jobs, and the second listed all the collection's writes before it.

**Fix.** One job plays a run of deletes and the writes between them. A publish after 1,000 of each then took 1 s. See [the design](../replaying-deletes.md).

**Tests.** `SinceForkEditTest.manyDeletesByFilterAreCarriedInFewSealsOfTheirOwnSegments` printed `expected: 601 but was: 90901`. `RebuildTest.eachOfManyDeletesByFilterSeesTheLinesBeforeIt` passes before and after, and holds the new job to the old meaning.

**Cost.** A new kind of seal in log format 4, and of job in wire protocol 4.

## Thousands of them overran the draft

The first fix left this. A delete by filter was never folded with its neighbours, so about 4,000 of them, or 2,000 between other writes, overran a draft, and its publish got 409.

**Fix.** A folded entry lists the seals in it that were deletes by filter. Folding their lines as they are would copy the filter for each row, which is [ROW-22](ROW-22.md) again. So the fold works out what each line did in the collection, and keeps the filter on one line alone (`FilterFold`). That reads the collection's rows, so deletes are folded only once a trail has 512 entries, or they take much of the log. A replay no longer holds the ids of its writes, so it can take a folded entry of any length.

**Tests.** `SinceForkFoldsTest.deletesByFilterAreFoldedBeforeTheyOverrunADraft` was expected to fail, and found no job. `FilterFoldTest` compares folded trails with the collection and with unfolded ones. On real processes, a publish after 4,600 deletes had the right rows, and took 6 s.

**Cost.** A new field in a trail's entry and in a fold's job. A draft takes at most 100,000 deletes by filter, since each stays in the catalog as a number and its publish tests every row against each. Deletes that each store over 1 MiB are still not folded.
