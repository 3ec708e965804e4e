# A name that 0.4.0 left in two cells stayed in both

**Found by** a model that tested the operator's tools.

**How it showed.** After [CELL-4](CELL-4.md) on 0.4.0 and an upgrade, both collections went on acknowledging writes, and status had no problem.

**Cause.** Names were compared only when a cell was new to the directory.

**Fix.** Each planner of the first cell asks every cell for its names once.

**Test.** `RegistrarTest.aNameThatAnEarlierReleaseLeftInTwoCellsIsFound`.

**Cost.** One more exchange with each cell after a failover in the first.
