# A restore's numbers rest on a clock (partly open)

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A restore from a machine whose clock was behind an earlier restore's used numbers again.

**Cause.** The numbers resume at the time of day, which only the operator's machine was asked for.

**Fix.** The leading coordinator takes the later of that and its own time. A later cell's restore is also refused by the first cell if it is not above the last. A forced group never lowers a number. **It is open** if both clocks are behind: a new cluster and a copy of a backup hold nothing that tells of an earlier restore. A note in the backup's directory would cover only that one copy, and would need it to be writable.

**Test.** `RestoreChecksTest.onlyTheRestoreThatWonIsConfirmedAndItsNumbersGoByTheLeadersClockToo`. The open part is `BackupTest.numbersRiseEvenIfEveryClockIsBehindAnEarlierRestores`.

**Cost.** None.
