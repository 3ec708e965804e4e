# A publish after many deletes by filter filled the catalog

**Found by** a model that recorded histories under faults.

**How it showed.** The tester's script gives a collection 1,000 small writes and 1,000 deletes by filter beside a draft, publishes that, and checks that the coordinators and other collections go on. I did not run it before the fix. In the catalog alone, 300 of each made 90,901 segments in one record.

**Cause.** Each delete was carried as two jobs, and the second listed all the collection's writes before it.

**Fix.** One job plays a run of deletes and the writes between them. The script's publish then took 1 s. See [the design](../replaying-deletes.md).

**Tests.** `TrailEditTest.manyDeletesByFilterAreCarriedInFewSealsOfTheirOwnSegments` printed `expected: 601 but was: 90901`. `RebuildTest.eachOfManyDeletesByFilterSeesTheLinesBeforeIt` passes before and after, and holds the new job to the old meaning.

**Cost.** A new kind of seal in log format 4, and of job in wire protocol 4. A draft that 0.4.0 began is still carried the old way.
