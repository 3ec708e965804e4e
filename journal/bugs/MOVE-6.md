# MOVE-6: a healthy cell's collection got 503 while another cell was down

**Found by** a model that tested final replies and cells.

**How it showed.** A node that had looked a name up during its move went on calling the old cell, also when that was down. And a sleeper took no writes through its own cell's node while the first cell was down.

**Cause.** Homes were voided only as a move began, and only a 404 corrected one. Nodes know collections by their copies, and a sleeper has none.

**Fix.** Homes are voided again when a name has moved. A node looks a name up again when its cell fails a call. While the directory cannot answer, the node asks the other cells' catalogs.

**Cost.** While a cell is down, each node makes up to one look-up a second for each of its names that is called. While the first is down, a call about an unknown name costs each other cell a read.

**Test.** `HomeFinderTest.sleepersAreFoundWhileTheFirstCellIsDown`, `aNameIsSoughtAgainWhenItsCellFails`, and `RegistrarTest.aHomeThatWasLookedUpDuringAMoveIsVoidAfterIt`.
