# A forgotten cell's backup was restored beside one of its names

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** Its nodes served the old rows at a higher version. The cure that the log named, a drop through that cell, dropped the live collection.

**Cause.** A later cell's restore compared names with its own directory, which is empty. The first cell refused only afterwards. A drop goes to a name's home, whichever node takes it.

**Fix.** The first cell takes the backup's names, or refuses, before the restore is logged. A service that is already in this state gets [a clash](CELL-5.md) and its cure. See [the design](../two-cells-one-name.md).

**Test.** `RegistrarTest.aForgottenCellsBackupIsNotRestoredBesideOneOfItsNames` and `aRestoreHasItsNamesBeforeItIsMade`, and on processes `CellCuresTest.aBackupIsRestoredAsOftenAsItsCellIsLostButNotBesideOneOfItsNames`. With the names not checked, the first printed "Expecting code to raise a throwable".

**Cost.** A later cell cannot be restored while the first is down. A backup with one taken name can be restored only into a cluster of its own.
