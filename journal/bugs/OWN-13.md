# OWN-13: a publish beside a refused seal could not be rolled back

**Found by** a model that tested the fix of [OWN-8](OWN-8.md).

**How it showed.** The publish got 200, and the rollback to its only checkpoint 409. That checkpoint also lacked the served segment which the bad seal removed.

**Cause.** The second checkpoint left out unloaded compactions and swaps, but not seals.

**Fix.** From feature level 2, `before-CHANGE-inputs` is just what the engine has loaded, with the positions from before the waiting seals (`CheckpointedServed`). Discarding those seals would have moved back the positions that the publish keeps. Until the upgrade is finalized, a publish beside a seal that is known to be bad gets 409, unless it discards changes. One whose verdict is still to come gets no second checkpoint then.

**Cost.** A second checkpoint for a day whenever a file is loading at a switch. Its position can lie before that of a served compaction which came after a waiting seal.

**Test.** `RefusedFilesTest.aPublishBesideABadSealCanBeRolledBack` and the case after it.
