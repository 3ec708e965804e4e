# OWN-15: a withdrawal rewound past a compaction's position

**Found by** a model that tested the fix of [OWN-2](OWN-2.md).

**How it showed.** A compaction came with a later position of a waiting seal's source. The seal's withdrawal moved the source back before both.

**Cause.** Only later seals were looked for.

**Fix.** A waiting seal also keeps the positions that it reached. If the source has moved since, the withdrawal gets 409, unless it has a position of that source itself. That moves the source on, so a bad file can always be removed.

**Cost.** A few bytes for each waiting seal.

**Test.** `RefusedFilesTest.aWithdrawalNeverRewindsPastACompactionsPosition`. A second model saw it fail without the check.
