# `import` failed without saying what it had saved

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** A link broke just after a publish, or while a stream added a field. The command printed only the error, though all rows had been replaced.

**Cause.** The report was made only for the importer's own exception.

**Fix.** Every failure ends with the same report.

**Test.** `CommandOutcomesTest.aStreamThatFailsBetweenBatchesSaysWhatItSaved` found no such words without the fix.

**Cost.** None.
