# UPGRADE-6: a cell that was added during an upgrade shut the old nodes out

**Found by** a model that tested cells.

**How it showed.** Nodes of the release before gave 503 for every call about the new cell's collections, and for listings. A level never falls, so the way back was gone.

**Cause.** Empty coordinators took the highest feature level, also with `--join`.

**Fix.** A new later cell takes the first cell's level, which its line to that cell learns before it joins. It goes on following, since a first cell that is as new chooses its level only when its first node speaks. A cell that was in use when its coordinators started is raised only by `upgrade finalize`.

**Cost.** None.

**Test.** `FirstLevelTest.aNewCellTakesTheFirstCellsLevel`.
