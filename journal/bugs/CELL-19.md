# A cell went back to its replaced first cell, and fenced the restored one

**Found by** a model that tested the operator's tools, on the fix of [CELL-16](CELL-16.md).

**How it showed.** After a restore of the first cell, one of a cell's three coordinators had the new `--join`, and led for a while. Another then took over, and opened the old first cell, which had started again. The cell answered from the old rows at a lower version, and the restored first cell got 503.

**Cause.** The warning held only while the catalog named the old first cell. Nothing kept a cell from going back to it.

**Fix.** That of [CELL-17](CELL-17.md). The replaced groups stay in the cell's log for good, and it takes no answer from one, so it neither takes its list nor leaves the successor.

**Test.** `FirstCellTest.norDoesOneThatHasBeenWithTheSuccessor`. It was written after the fix. With a cell no longer keeping the replaced groups of a list that it takes, it printed `[the old first cell's fence] Expecting ["open"] not to contain ["open"]`. The tester's script showed the bug three times in three before the fix.

**Cost.** While a member with the old `--join` leads, its cell is out of touch with the first, and status says why.
