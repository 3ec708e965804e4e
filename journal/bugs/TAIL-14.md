# TAIL-14: A copy that could load nothing was never replaced

**Found by** the simulator's scripts for stalled loads, when they were run with small writes going to tails.

**How it showed.** An only copy whose loads all hung kept its collection. The flush was built again every seven seconds, and the tail would have grown to its bound.

**Cause.** A flush that stalled gave its room back, as a compaction does. Its node then stopped reporting the stall, and placement seldom saw one.

**Fix.** A stalled flush keeps its place, as a seal does (`ChurnTest`).
