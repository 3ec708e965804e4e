# CLIENT-33: a rehearsed cell lost its mark as a copy when its first cell was started afresh

**Found by** a model that tested the operator's tools. Rank 1.

**How it showed.** A later cell's backup was rehearsed under a scratch first cell, and both refused the live service's calls. The scratch first cell was then wiped and started again. Once the trial cell had joined it, both acknowledged writes that named the live service: 716 and 600 in two runs.

**Cause.** The mark of [CLIENT-20](CLIENT-20.md) was set only by a restore. A first cell that was started afresh had none, and the later cell took over its list.

**Fix.** A cell's report carries its mark. A first cell that has none makes one from that of a cell that it admits, and from its own group, before it lists that cell (`Registrar.inheritMark`). A copy that has taken its source's place still drops it.

**Cost.** The report has one more field, which is empty below feature level 2.

**What is still open.** The restored cell hears of the mark with its next report, normally within a second. A first cell that is lost before then takes the mark with it. `RegistrarTest.alsoIfThatWasLostBeforeTheRestoredCellsFirstReport` shows that the cell then has none, and is expected to fail. It was not run on real processes, and no fix was tried.

**Test.** `RegistrarTest.theMarkOutlivesAFirstCellThatIsStartedAfresh` failed before.

**A regression.** At first it took the very same mark. A model that tested this fix moved a cell from a rehearsal to the live service, which then had the rehearsal's mark, so the rehearsal took live calls again. `RegistrarTest.aCellThatLeavesARehearsalDoesNotGiveTheLiveServiceItsMark` failed before the group was mixed in. The first test no longer requires equal marks.

## In 0.7.0

**Fixed.** [A restore is a copy unless told to replace](../a-restore-is-a-copy.md). A later cell takes the identity of the first cell that admits it, and never that of its backup, so there is no mark to lose. `ServiceIdentityTest.aCopyKeepsItsIdentityThroughAFirstCellThatIsStartedAfresh` has the case that was expected to fail.
