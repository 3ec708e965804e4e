# A replaced cell that woke with a break served old rows at a higher version

**Found by** a model that tested the operator's tools.

**How it showed.** An old cell came back with a doubtful end of its log. Its fence was closed, but its node answered a search that carried the service's version, with old rows at a higher one. The client then got `behind` from the real service.

**Cause.** A fenced cell may serve searches that carry a version, since its versions are below any restore's. A break raises them to the time of day before the fence has opened.

**Fix.** While a cell's catalog has a break that no other cell has seen, and its fence is closed, its planner's messages are dropped, but for the one that says who leads. The break itself cannot wait, since a cell's report comes from its planner. To shut the nodes out would have kept `forget-cell` from a first cell whose others are gone.

**Test.** `CellFenceTest.noNodeHearsOfABreakBeforeTheCellIsRecognised` and `RegistrarTest.aCellKnowsThatItsBreakIsUnseenUntilItHasBeenInTouch`. With every message let through, the first printed "Expecting value to be false but was true". The second tests a method that came with the fix, and was not run without it.

**Cost.** After a power cut with a break, a cell's nodes load nothing until it has heard from another cell.
