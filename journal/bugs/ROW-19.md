# A publish after many deletes by filter filled the catalog

**Found by** a model that recorded histories under faults.

**How it showed.** Beside a draft of 100 rows, the collection got deletes by filter. After 168 the publish still got 503 two minutes on, and after 4,000 another collection saved nothing for 8 to 36 s, on an overloaded machine. In the catalog alone, 300 deletes between 300 writes made 90,901 segments in one record.

**Cause.** Each delete was carried as two jobs, and the second listed all the collection's writes before it.

**Fix.** One job plays a run of deletes and the writes between them. A publish after 1,000 of each then took 1 s. See [the design](../replaying-deletes.md).

**Tests.** `TrailEditTest.manyDeletesByFilterAreCarriedInFewSealsOfTheirOwnSegments` printed `expected: 601 but was: 90901`. `RebuildTest.eachOfManyDeletesByFilterSeesTheLinesBeforeIt` passes before and after, and holds the new job to the old meaning.

**Cost.** A new kind of seal in log format 4, and of job in wire protocol 4. A draft that 0.4.0 began is still carried the old way.

**Still open.** A delete by filter is never folded with its neighbours, so about 4,000 of them, or 2,000 between other writes, overrun a draft, and its publish gets 409. Nothing is lost. A folded entry would have to say which of its lines were filters, and I had no time for that. `TrailFoldsTest.deletesByFilterAreFoldedBeforeTheyOverrunADraft` is expected to fail.
