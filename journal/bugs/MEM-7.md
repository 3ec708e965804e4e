# With 256 shards on small budgets, segments are never merged

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Three nodes of 16 MiB held 1,028 segments, and refused writes beside free room.

**Cause.** By reading: each sparse segment is alone in its bucket, so none is merged, and each has its overhead.

**Open.** No fix has been tried.

**Test.** `MemoryTest.manyShardsOnSmallBudgetsCanFillThem`, expected to fail. It is refused at 89% of memory, before its rows come to 72%.
