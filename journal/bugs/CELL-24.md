# CELL-24: a `forget-cell` that timed out could never be repeated

**Found by** `CellCuresTest`, on an overloaded machine.

**How it showed.** The first cell had restarted, and waited to hear from a cell that was gone. One `forget-cell` failed while its coordinators were starting. That node refused every later one, since it had "yet to fence an earlier call".

**Cause.** A cell that waits takes only the calls that mend it, and their fences were not among those.

**Fix.** It takes a fence that is of no collection. A write's fence still waits, since the write may be on its way to this cell's successor.

**Test.** `CellFenceTest.aCellThatWaitsLetsANodeFenceAnOperatorsCallButNoWrite`.
