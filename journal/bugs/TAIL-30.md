# TAIL-30: many small tails filled a node, and none was flushed

**Found by** tracing `bench tiny` in the simulator, during [the drills of 0.6.0](../drills-0.6.0.md).

**How it showed.** Two nodes held 400 collections of 107 KB, and were 86% full. Of 667 skewed writes a second, nearly all waited for 2 s and were refused, while the workers had almost nothing to do. No write was lost.

**Cause.** No tail was flushed for room before it had 32 KiB. Here each had room for about 9 KB, so the node was full before most had grown that far. Writes then waited for flushes that nobody had asked for.

**Fix.** If a node's tails are small on average but together take more than its headroom, any of them may be chosen. Writes wait only for tails of that total, so a waiting write now always has a flush to wait for. A node with large tails chooses as before.

| simulated, 60 s | before | after |
| --- | --- | --- |
| 86% full: of about 2,000 writes with an outcome, refused in a usual stretch | 1,980 | 650 |
| 76% full: refused | none | none |
| 76% full: flushes | 3,554 | 2,998 |

**What is left.** A node starts at most eight flushes at each tick, which makes 80 a second. That bounds the first case now.

**Test.** `SmallTailsTest` failed without the fix. Its second case fails if the bound on the total is taken out.
