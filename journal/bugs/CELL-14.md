# A replaced first cell that woke with a break opened its fence

**Found by** a model that tested the operator's tools.

**How it showed.** A first cell lost power and was restored elsewhere. Its old lone coordinator came back with a doubtful end of its log, made a break, and acknowledged a write that the service never saw.

**Cause.** Since [CELL-4](CELL-4.md), a break has the directory await every other cell. The fence took a first cell that awaits them all for one that has just been restored, which has nobody to ask.

**Fix.** The fence stays open only if it also has no gateway of any of them. A restore drops those, and a break keeps them. A cell that has never had a query node has none either, and so does not hold the fence shut after a break.

**Test.** `CellFenceTest.aFirstCellThatWakesWithABreakStillWaitsForAnotherThoughARestoredOneDoesNot`. Without the fix the fence answered: "Expecting value to be false but was true". The wrong search that was found with it is [CELL-15](CELL-15.md).

**Cost.** A first cell that restarts with a break waits for one other cell, as it does without one.
