# A cell that was not warned opens a replaced first cell until it moves (open)

**Found by** the model that fixed [CELL-16](CELL-16.md), as what its fix leaves.

**How it shows.** A first cell is restored elsewhere, and starts again. Another cell still has it in `--join`, and was down or out of reach during the restore, is newer than the backup, or has restarted since. Or the restore had `--assume-stopped`. The old first cell acknowledges writes until the last such cell moves and fences it, and for good if that cell dies first.

**Cause.** The restore's warning reaches only coordinators that run, and they keep it in memory.

**Open.** For a cell that was down, no message has passed between the two sides, so [the old one cannot find out](../known-to-be-stopped.md). The restore could refuse until every cell has joined the new cluster or is vouched for, which reverses the order that 0.4.0's manual gives. A warning that outlives a restart needs a record in the catalog, and a command to take it back. Neither was tried, for lack of time.

**Test.** `FirstCellTest.aCellThatRestartsWithTheOldAddressesDoesNotOpenTheOldFirstCell` is expected to fail.
