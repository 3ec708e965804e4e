# Copies on different CPUs found different vectors

**Found by** a model that read the code, as a lead. The model that fixed searches reproduced it in the engine.

**How it showed.** One stored graph of 7,000 close vectors was walked 3,000 times under `-XX:UseAVX=3` and under `-XX:UseAVX=2`. The candidates differed in 23 walks, and in 27 for format 2.

**Cause.** Scores were exact, but the walk went by Lucene's SIMD sums, whose last bits follow the width of the CPU's registers.

**Fix.** A walk goes by sums in double precision and in one order. Sketches, which guide it from 512 dimensions, were the same on every machine already.

**Test.** `VectorIndexTest.aWalkGoesBySumsThatNoCpuChanges` holds a walk's scores to those sums, bit for bit. With the old sums in format 3 it printed `expected: 0.99916023f but was: 0.9991602f`. Since the fix none of the 3,000 walks differs.

**Cost.** A walk under 512 dimensions has no SIMD.
