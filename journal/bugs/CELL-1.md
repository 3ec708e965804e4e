# forget-cell could not reach a first cell that had restarted

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** After a power cut that the other cell did not survive, the first cell waited for it for good. `forget-cell`, the manual's cure, got the same 503.

**Cause.** The fence let `ForgetCell` through by its type, but it arrives wrapped in `Guarded`. No test sent it through a closed fence.

**Fix.** The fence looks at the call inside. Its other test of a type, for the drop that was to cure a name in two cells, had the same mistake, and went with [that cure](CELL-5.md).

**Test.** `CellFenceTest.aClosedFenceLetsAnOperatorForgetACellAsTheCallReallyArrives`, and on processes `CellCuresTest.aCellThatAPowerCutTookIsForgottenAndItsDirectoryStartsAgain`. With the fence looking at the wrapper, the first found the call refused.

**Cost.** None.
