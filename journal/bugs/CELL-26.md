# CELL-26: a break in the first cell made void homes good again

**Found by** a model that read the code.

**How it showed.** Only in a test. A create was held up while its name moved to another cell and was used there. The first cell was then forced to go on without a disk. The old cell took the create, so two cells had the name.

**Cause.** A break resets the revision from which homes count, and the other cells copied that from the first.

**Fix.** A cell never lowers its own.

**Cost.** None.

**Test.** `RegistrarTest.aVoidHomeStaysVoidAfterABreakInTheFirstCell`.
