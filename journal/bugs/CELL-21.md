# A wrong `--join` between a service and its trial copy closed the live first cell for good

**Found by** a model that checked the fix of [CELL-17](CELL-17.md), as a lead. That fix had caused it.

**How it showed.** A first cell's backup was restored beside the running one. On real processes, each of these then closed the live first cell, and correcting the flag did not open it:

- A live cell was restarted with the copy as `--join`. Its node also answered with the copy's 100 rows, of 200.
- The same, with a backup from before there were cells, whose restore needs no `--assume-stopped`.
- A cell that had joined the copy was restarted with the live first cell as `--join`.

By reading, a cell that was restored into the copy would also have displaced its live namesake.

**Cause.** A copy listed every old first cell as replaced, even one that had answered the restore. Any cell that took its list passed that on.

**Fix.** A first cell that answers the restore is not replaced. The copy records that it stands *beside* it, and its cells' lists say so. The original admits no cell with such a list, [unless it has since taken the copy's place](CELL-23.md). The copy admits one of the original's cells only if that cell finds none of the original's coordinators answering, and then records it as replaced. A cell that is refused says why in status, and changes nothing.

To refuse every move from a first cell that runs was weighed. One that was silent during the restore and has come back must be closed by the first cell that moves, so the restore has to say which it is. To refuse such cells for good would strand an operator who meant to replace the old cluster, and stopped it late.

**Test.** `RegistrarTest.aCellMovesToACopyOfItsFirstCellOnlyOnceThatHasStopped` and the case after it printed "Expecting code to raise a throwable" without the fix. `FirstCellTest.aCellThatIsPointedAtATrialCopyStaysOutUntilTheLiveFirstCellHasStopped` found the cell "open". `BackupTest.aCopyOfAFirstCellThatAnswersHasNotReplacedIt` covers the restore. On processes, all three cases now end with both cells taking writes.

**Cost.** An old first cell that answered its restore goes on until it is stopped, and no cell moves before that. A restore and a moving cell each try the old coordinators once more, which takes 1.5 to 3 s if those are silent. One that is out of the restore's reach, or whose addresses a backup of 0.4.0 lacks, is replaced on the operator's word as before. The catalog, the list of cells and a cell's report each gain a field, in format 4.

## What is left

A first cell that a trial's restore cannot reach counts as replaced, and a wrong `--join` then closes it for good. A model that had not written the fix looked for a cure for 0.6.0, and found none. It is a limit, which [the manual](../../docs/cells.md#backup-and-restore) states.

Take two runs. In both, a restore with `--assume-stopped` finds the first cell silent, and later a cell joins the new cluster while the old first cell runs. In one the operator meant to replace it, and it has come back: it must be closed, or it acknowledges writes that the service never sees. In the other the operator made a trial, and then mistyped. Every process gets the same commands in both. Refusing the move would leave it open in the first. Closing it loses no write in the second, since it can be backed up and restored, so it is closed.

`FirstCellTest.aWrongJoinDoesNotCloseALiveFirstCellThatATrialsRestoreCouldNotReach` is expected to fail.

A second model checked that argument by reading, and **it stands**. The trial has its own store and nodes, so only the moving cell knows both sides. That cell could show that the old first cell served it after the restore. But one that was replaced while cut off with that cell has done the same, and must be closed.

## In 0.7.0

**Fixed.** The proof above rests on a trial and a replacement having the same commands, and they no longer do. [A restore is a copy unless told to replace](../a-restore-is-a-copy.md), a copy has its own identity, and a join across identities is refused and changes nothing. `FirstCellTest.aWrongJoinBetweenAServiceAndItsCopyChangesNeither` takes the place of the expected failure.
