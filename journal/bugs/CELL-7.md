# up could not start its directory after forget-cell

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** Without `--cells 2` it refused the directory. With it, it waited for a cell that could never be ready.

**Cause.** `ports.json` listed the cell for good.

**Fix.** `up` starts every cell that it has had, and moves the data of one that hears that it was forgotten to a folder `forgotten-*`. The first attempt took a ready node for a cell in service, and failed in its test: a node can be ready for a moment before its cell is refused. It now waits until all cells answer that node.

**Test.** `CellCuresTest.aCellThatAPowerCutTookIsForgottenAndItsDirectoryStartsAgain`, which with that first attempt printed the old "holds 2 cells, not 1". It prints the same with the check of 0.4.0 put back.

**Cost.** Too small a `--cells` is refused only after the processes have started. A forgotten cell's store outside the directory is left where it is.
