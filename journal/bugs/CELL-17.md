# A cell that was not warned opened a replaced first cell

**Found by** the model that fixed [CELL-16](CELL-16.md), as what its fix left.

**How it showed.** A first cell was restored elsewhere, and started again. Another cell still had it in `--join`, and had been down during the restore, was newer than the backup, or had restarted since. The old first cell acknowledged writes until the last such cell moved.

**Cause.** The restore's warning reached only coordinators that ran, and they kept it in memory. And the line of any coordinator at all opened the first cell, even one that was no cell of its.

**Fix.** A restore goes ahead only once every cell whose word the old first cell would take has it in its log that this one is replaced. [Whose word opens the first cell](../whose-word-opens-the-first-cell.md) has the rule, its argument and the options.

**Test.** `FirstCellTest.aCellThatRestartsWithTheOldAddressesDoesNotOpenTheOldFirstCell` was expected to fail. That class has four more cases on real coordinators. `BackupTest.aFirstCellIsRestoredOnlyOnceEveryOtherCellCanBeTold` and the three after it cover the restore, and `RegistrarTest.aCellsWordAloneOpensTheFirstOnlyOnceEveryOtherHasHeardOfIt` the cells that it could not find. With any line's word counting, `FirstCellTest.norDoesACellThatNeverJoinedIt` found the fence "open".

**What is left** is the operator's word with `--assume-stopped`, and an old cluster that shares no running cell with the backup, which is [CELL-8](CELL-8.md).

**Cost.** The other cells' coordinators, or their successors, must be up for the restore. It cannot be taken back, so going back to the old first cell takes a backup and a restore. A first cell that restarts while one cell is down is not opened by a cell that joined during that outage. Each later cell's leader confirms its office once a second. The list of cells has two more fields, in format 4.

## What is left, checked

A model that had not written the fix checked it against `FirstCellsPlace`, by reading, and **it stands**. With `--assume-stopped`, a cell goes untold in two cases:

- It is out of reach. It and the old first cell then have the inputs of an ordinary restart, and must open. The new first cell could keep trying to tell it, but the two can come back where it cannot reach them. To refuse the restore is what happens without the flag.
- The old first cell is silent, and may be the live one beside a trial. The commands are the same in both cases, so to tell its cells would close a live service for good whenever a rehearsal could not reach it.

`BackupTest.andSoAreThoseOutOfReach` is expected to fail.

## In 0.7.0

**Fixed.** [A replacement waits the lease out](../outwaiting-the-old-cluster.md) in the old first cell's store, and no cell's word opens a cluster that is evicted. So a restore tells no cell, and needs none to be up. `EvictedClusterTest.noCellsWordOpensAFirstCellThatWasEvicted` takes the place of the expected failure. Without the old store, what is left is [CELL-8](CELL-8.md).
