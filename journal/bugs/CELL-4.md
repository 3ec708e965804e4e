# After a forced first cell, one name lived in two cells

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** The first cell lost its note that `shop` was in east. Sending the definition again made a second `shop`, and the two cells answered 1 and 500 rows.

**Cause.** A forced catalog is restored from itself, and so took its own list of cells for news from them.

**Fix.** Every other cell is awaited, as after a restore. An entry of an earlier format replays as it did. See [the design](../two-cells-one-name.md).

**Test.** `RegistrarTest.aFirstCellThatWasForcedGivesOutNoNameUntilItHasEveryCellsNames`. With no cell awaited, the name was given out again.

**Cost.** After a force, no new name is given out until every cell has reported or is forgotten.
