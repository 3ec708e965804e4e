# A rollback dropped its own checkpoint, and restarted the planner

**Found by** a model that recorded histories under faults.

**How it showed.** A rollback to the oldest of 300 automatic checkpoints got 500, every time, and the planner restarted for each try. So did one to the only automatic checkpoint, once the collection had used its share of the checkpoints' heap.

**Cause.** A rollback leaves a checkpoint, and the oldest automatic ones gave way to it before the rollback was recorded.

**Fix.** Those that give way are chosen first, and dropped after the rollback, in the same batch.

**Test.** `SwitchesTest.theOldestAutomaticCheckpointCanBeRolledBackTo` printed `NoSuchElementException: No value present`.

**Cost.** None.
