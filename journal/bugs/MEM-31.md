# MEM-31: a sleeper that no longer fits was switched to lost files, or to a draft that was cut short

**Found by** a model that tested the fix of [MEM-27](MEM-27.md), which caused both. Rank 2 and rank 3.

## A rollback to a file that the store had lost

**How it showed.** The rollback got 200, and the collection was then blocked by `object_lost`.

**Cause.** The sleeping stage was compacted from a worker's cached copy of the file. Its new files were read back, but the rollback saved the checkpoint's own.

**Fix.** What is saved is what the stage holds. A stage that vouches for a checkpoint's files is never rewritten, and [one that is rewritten](MEM-23.md) is published.

**Test.** `SleepTest.aRollbackOfSuchASleeperSavesNoFileThatOnlyAWorkerHadLeft`.

## A draft with too few rows

**How it showed.** A draft of 1,600 rows, each patched twice, passed `min_rows_share` against 4,800.

**Cause.** No node had counted its rows, so its lines stood in for them.

**Fix.** A sleeping draft is rewritten before its share is judged. It then has one line for each row.

**Cost.** That publish waits for the rewrite, unless `min_rows_share` is 0.

**Test.** `SleepTest.butNotByOneThatHasMostlyRepeats`.
