# A restored first cell let a forgotten cell back in, and shut the live one out

**Found by** a model that tested the operator's tools.

**How it showed.** East was forgotten after the first cell's backup, and `shop` was made again in west. The restored first cell admitted east, served its old rows, and refused west.

**Cause.** Only the first cell kept the list of forgotten cells.

**Fix.** Every cell keeps it and reports it. The first cell writes off those that it did not know of before it looks at the report's names. See [the design](../two-cells-one-name.md).

**Test.** `RegistrarTest.aRestoredDirectoryHearsFromTheOthersWhichCellsWereForgotten`. With the reported list ignored and a clash refusing the cell as before, it printed "another cell has the name shop".

**Cost.** A field in the report. A forgotten cell that reaches the restored first cell before any other is served until one reports.
