# A refused rollback said to delete the checkpoint that it was to

**Found by** a model that tested the fix of [STORE-20](STORE-20.md), which had caused it.

**How it showed.** With the checkpoints' heap taken by others, the undo of a collection's one publish got 409. The cure that it named deleted the only copy of the good rows.

**Cause.** The refusal counted and named the oldest automatic checkpoint, without knowing the rollback's target.

**Fix.** The target does not count. So it is never named, and a rollback to the only automatic checkpoint passes, as a collection's first publish does.

**Test.** `HistoryTest.theCureForARefusedRollbackSparesItsTargetAndEndsInTheRollback`, which without the fix is told to delete its target.

**Cost.** A collection may have two automatic checkpoints past its share.
