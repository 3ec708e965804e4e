# RESTORE-6: an emptied first cell stopped searches through the other cells

**Found by** a model that tested restores.

**How it showed.** The first cell's coordinator started on an empty directory. Its own nodes went on answering searches that named a version, but a second cell's node refused all 20.

**Cause.** The second cell joined the empty coordinator, and took over its list of cells. That list had no gateways for the first cell, since its nodes still belonged to the lost cluster.

**Fix.** Whoever takes over a list keeps the first cell's known gateways until a list names others. It changes no record's meaning, so it needs no feature level.

**Cost.** None.

**Test.** `AddresseeTest.theFirstCellsNodesStayKnownUntilItsEmptyCoordinatorsHaveOthers`, which fails without the fix.
