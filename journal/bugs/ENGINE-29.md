# ENGINE-29: A row was missing from some versions, and then came back

**Found by** a model that checked conditions and revisions on full nodes, three times in well over 100,000 calls.

**How it showed.** A row whose last write had been ignored was absent from searches until a later compaction. The store always had it.

**Cause.** Two compactions can each store the same settled row. A third dropped one of those twins, while a fourth joined the other with the ignored write into a list of steps. If the join came into service first, a copy showed the first twin. When that went, no new segment had the id, so the copy never looked at it again.

Reading did not find this, nor did 210 seeds of a random test of overlapping jobs. A scratch build did in three minutes: it also opened every slice from nothing, and compared the two.

**Fix.** When a segment with live rows leaves a shard, the ids of that shard's other segments of edits are visited again (`CopyHistoryTest`). Patch segments hold no whole rows, and are spared.
