# A replaced first cell that comes back too early goes on for good (open)

**Found by** a model that tested the fix of [CELL-8](CELL-8.md).

**How it showed.** A first cell was killed, and restored elsewhere. Its machines came back while another cell still had the old `--join`. After that cell had been moved, the old first cell acknowledged a write that the service never saw.

**Cause.** The restore finds the old first cell stopped at one moment, and tells nobody. Any other cell's line then opens its fence, which stays open when that cell leaves.

**Open.** No fix has been tried, for lack of time. The restore could tell the cells in its backup to recognise the old group no more, or a cell could fence the first cell that it leaves. Until then, give every other cell the new `--join` before the old machines can start.

**Test.** `RegistrarTest.aCellDoesNotLeaveAnOldFirstCellThatHasComeBackAndServes` is expected to fail.
