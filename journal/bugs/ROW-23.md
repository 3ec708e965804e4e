# ROW-23: an upgrade revived a patch that 0.4.0 had ignored

**Found by** a model that tested the fix of [ROW-15](ROW-15.md), which caused it. No release has it.

**How it showed.** On 0.4.0 a row of 600 KB got a patch that was ignored, and then one whose `_if` named the value that was still served. After the upgrade the first took effect and the second did not, so a write that had been read back was gone.

**Cause.** A patch is stored as its line, and is carried out each time its row is opened. The fix changed how a row is measured, for the lines that were already saved too.

**Fix.** Each step says which measure it was saved under: none (0.3.0), as printed (0.4.0), or by the shortest JSON. It keeps that through folds and conversions.

**Test.** `PatchWorkTest.aPatchThat040SavedKeepsItsOutcome` saves patches as 0.4.0 does, at its limit and one byte past it. Without the fix the second took effect, folded or not.

**Cost.** An object with a new patch has format 5, so a pipeline that compacts such objects needs the new library. A patch that 0.4.0 wrongly ignored stays ignored, as does one that a pipeline seals with 0.4.0's library.
