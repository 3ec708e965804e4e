# CLIENT-35: a copy's clients get 421 from a first cell that was started afresh

**Found by** a model that tested the last fix of [CLIENT-33](CLIENT-33.md), which caused it. Rank 3: it is a refusal, and nothing is lost.

**How it showed.** The first cell of a service that was marked as a copy was started afresh. Its node then answered 421 to the service's earlier name, in both of two runs. Without the mark, or before that fix, it answered 200.

**Cause.** Such a first cell makes a new mark, so the service's name changes. It cannot take the old one, since it may be a live first cell that admits a cell from a rehearsal.

We kept that fix, since the bug that it closed lost writes. No other was tried. A first cell that has met no other cell might keep the old mark. `FirstCellsPlace` compares marks for equality, and nobody has tested it with a changed one.

**Test.** `RegistrarTest.aCopyKeepsItsNameThroughAFirstCellThatIsStartedAfresh` is expected to fail.

## In 0.7.0

**Fixed.** [A restore is a copy unless told to replace](../a-restore-is-a-copy.md). A first cell that has had neither collections nor cells takes the very identity of the cell that joins it. A live one refuses that cell, so the reason for changing the mark is gone. `ServiceIdentityTest.aCopyKeepsItsIdentityThroughAFirstCellThatIsStartedAfresh` takes the place of the expected failure.
