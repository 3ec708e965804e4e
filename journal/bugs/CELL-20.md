# A trial restore closed a live first cell that had moved

**Found by** a model that tested the fix of [CELL-17](CELL-17.md), which had caused it.

**How it showed.** A first cell's coordinators were all replaced at new addresses after its backup. A trial restore with `--assume-stopped` then closed the running first cell for good.

**Cause.** The group was listed with the backup's addresses and with those that its cells follow. Nothing ran at the former, so the cells were told that it was replaced.

**Fix.** A group counts as stopped only if it is so at every address that is known for it.

**Test.** `BackupTest.aTrialCopyTellsNobodyOfALiveFirstCellThatHasMovedSinceTheBackup`, which without the fix finds the cell told.

**Cost.** None.
