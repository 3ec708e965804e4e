# MEM-26: what a tiny node takes depends on how its segments were cut

**Found by** the simulator, when a new message changed its draws.

**How it showed.** Nodes of 16 MB that usually take 6,500 rows refused the last hundred for a minute, 25,643 bytes short, with no compaction due.

**Cause.** The rows lay in 58 segments of 200 or 250 rows, each with its overhead. No two fit into one, and compaction does not repack five into four.

**Why it is open.** It costs about 1% of such a node, and repacking needs a new kind of choice in compaction. `GrowingRewriteTest` has the expected failure.
