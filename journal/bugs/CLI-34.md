# CLI-34: a running import erased a field that had been added since it began

**Found by** a model that tried other examples of [CLI-32](CLI-32.md), on real processes.

**How it showed.** A catalogue was piped into `import`. Meanwhile another feed added the field `stock` and filled it. The stream's next rows erased the stock of all 50, and it exited 0.

**Cause.** `ErasureCheck` read the collection's fields and newest change once, at its start. A stream that had every field then, or that created the collection, was not checked at all.

**Fix.** Every stream is checked, and each look-up asks for the fields and the newest change again. The check holds no more lines than `--batch-rows`, so it does not delay small batches.

**Test.** `ImportErasureTest.aStreamKeepsAFieldThatIsAddedWhileItRuns`.

**Cost.** One status call for each thousand whole rows of a stream, or each smaller batch.
