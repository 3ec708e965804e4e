# A trial copy fenced a live cell, whose followers never recovered

**Found by** a model that tested the operator's tools.

**How it showed.** A service's backups were restored as a trial, or a cell was forgotten in the trial's first cell. Much later the live first cell was down, and the live cell's leader was killed. The new leader answered 503 until the first cell was back.

**Cause.** There were two. The copy's directory has the live cell's addresses, and a coordinator obeyed any cluster that asked it to fence. And only a leader is ever recognised again, so a follower that had been fenced stayed no witness. A `forget-cell` that was refused halfway left the same state.

**Fix.** A later cell is fenced only by the first cell that it follows. Another's fence meant nothing, since its own first cell opened it again. A fenced follower waits for a heartbeat that its leader begins afterwards, and is a witness again if that is recognised. The leader's mere testimony would not do, as it may not have been fenced yet.

**Test.** `FirstCellTest.aCopyOfTheFirstCellCannotFenceACellThatDoesNotFollowIt` and `followersThatWereFencedAreWitnessesAgainOnceTheirCellIsRecognised`. Without the fixes they printed "this cell has been down" and `["UNSURE", "WITNESS", "UNSURE"]`.

**Cost.** A restored first cell can forget or replace a running cell that has not joined it only once that is stopped.
