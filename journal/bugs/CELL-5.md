# One name in two cells stopped a whole cell, with no cure

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A first cell was restored from before east joined, and gave out one of east's names. East was refused as a whole, and so was the drop that the message asked for.

**Cause.** The first cell could only admit all of a cell's names or none, and no call could aim a drop at a cell.

**Fix.** The cell is admitted, and the name is a clash that neither serves until `drop --cell` ends it. See [the design](../two-cells-one-name.md).

**Test.** `RegistrarTest.aNameThatTwoCellsHaveStopsOnlyItselfUntilOneDropsIt`, and on processes `CellCuresTest.ofTwoCollectionsWithOneNameTheOperatorKeepsOneAndItsVersionsStillRise`. `noNameIsServedTwiceWhateverIsLostForgottenForcedOrRestored` composes 60 steps for each of 300 seeds, on directories alone. With the whole cell refused as before, the first printed "another cell has the name shop".

**Cost.** One more HTTP call, and a field in the list of cells. Both cells' numbers jump. While a clash lasts, a cell in it sends its names with every report.
