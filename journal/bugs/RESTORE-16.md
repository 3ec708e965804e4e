# RESTORE-16: a whole restore forgot the fences of writes without a token

**Found by** a model that read the code.

**How it showed.** In a test of the catalog, a key that was fenced before the backup passed in the restored cluster.

**Cause.** A mark of the latest fence spares most writes the look-up. A backup has the fences, but not that mark.

**Fix.** A restored catalog always looks.

**Cost.** There, each write without a token takes two more look-ups in memory.

**Test.** `RestoredFencesTest.aWholeRestoreKeepsTheFencesOfItsBackup`.
