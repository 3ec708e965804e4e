# A replaced first cell that came back too early went on for good

**Found by** a model that tested the fix of [CELL-8](CELL-8.md).

**How it showed.** A first cell was killed, and restored elsewhere. Its machines came back while another cell still had the old `--join`. After that cell had been moved, the old first cell acknowledged a write that the service never saw.

**Cause.** The restore found the old first cell stopped at one moment, and told nobody. Any other cell's line then opened its fence, which stayed open when that cell left.

**Fix.** There were two rules, since the first could not reach every cell. [CELL-17](CELL-17.md) has since replaced the first, with its test and its cost.

1. Before its last look at the old coordinators, the restore warns those of the backup's other cells. They hang up, and dial again only when another group answers at their `--join`. With `--assume-stopped` it warns nobody, since a trial copy would cut the live cells off from their first.
2. A cell's catalog names its first cell's coordinators. A leader that finds others in their place fences the former ones before it records that, and goes on trying silent ones while it leads. Only a leader now has a line: in a rolling restart, a follower with the old `--join` would have opened the fence again.

To refuse the move while the old first cell is silent was weighed. Lost machines stay silent, so every cell would have needed the operator's word too.

**Test.** `FirstCellTest` has a case for each rule, and `BackupTest.theOtherCellsAreWarnedOffAFirstCellThatWasFoundStoppedButNotForATrialCopy` printed "but was: {}" without the warning.

**Cost.** A first cell that restarts waits for another cell to have a leader. A later cell's new leader must connect before it reports. To go back to the old first cell after a restore, even one that failed at its last step, the other cells' coordinators must be restarted.
