# The loser of two overlapping restores was told that it had succeeded

**Found by** a model that tested the operator's tools.

**How it showed.** One `restore` was held up while another finished. It printed "Restored 9 collections", and the cluster had the other backup's one.

**Cause.** Any restore at a later base counted as a repeat of this one.

**Fix.** A repeat is known by the backup that the catalog records.

**Test.** `RestoreChecksTest.onlyTheRestoreThatWonIsConfirmedAndItsNumbersGoByTheLeadersClockToo`. With the old test of a repeat, it printed "Expecting code to raise a throwable".

**Cost.** None.
