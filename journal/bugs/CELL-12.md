# A later cell that lost its whole log became a cluster of its own

**Found by** a model that tested the operator's tools.

**How it showed.** A later cell's lone coordinator was started with `accept-loss` on a damaged snapshot. Its node answered 404 for a collection of the first cell, let it be created again, and acknowledged ten rows there.

**Cause.** The break raised the last collection id of the empty catalog, and only a catalog whose last id was 0 could become a cell. A catalog with no cells left the fence open, whatever the flags said.

**Fix.** Any catalog without collections can become a cell. A coordinator that has `--join` keeps its fence closed until the first cell recognises it, whatever its catalog says.

**Test.** `RegistrarTest.aCellThatHasLostItsWholeLogIsStillThatCell`.

**Cost.** None.
