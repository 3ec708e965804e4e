# USAGE-1: Usage billed compactions as writes, and counted ids in place of lines

**Found by** a model that checked its record against every promise, and by one that tested on-demand collections.

**How it showed.** After rows were written and deleted, `writes` was above the number of writes. One large write of 6,000 lines for 60 ids counted 60 `written_rows`, and the same lines in small writes counted 6,000.

**Cause.** The catalog worked both out from the saved change. A compaction that leaves nothing has no file to know its repeat by, and so has a key as a write does. A seal has each id once.

**Fix.** A worker says how many lines a write has, and the record says what the change counts for. That changes the catalog, so it waits for feature level 2. Earlier totals stay as they are.

**Tests.** `UsageTest.aJobThatLeavesNothingIsNoWrite` and `WrittenRowsTest`. Both failed before.
