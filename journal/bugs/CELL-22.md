# Each trial restore added the one before it to the live cells' logs

**Found by** a model that checked the fix of [CELL-17](CELL-17.md), as a lead. That fix had caused it.

**How it showed.** Only in a test. After a second trial copy of one backup, the live cell had the first copy on its list of replaced clusters, which is never shortened. That is one number for each trial, and closes nothing that serves.

**Cause.** With `--assume-stopped`, a restore told every cell of each old first cell that it found stopped. An earlier copy counts as one.

**Fix.** A cell is told nothing unless its own first cell is found stopped.

**Test.** `BackupTest.trialCopiesLeaveNothingInTheLiveCells` found the list changed without the fix. The case after it requires that a real restore is still told while a copy runs.

**Cost.** Such a restore asks each cell for its list once more.
