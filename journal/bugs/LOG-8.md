# LOG-8: a lone coordinator served without entries that its disk had lost

**Found by** a model that tested the log and the store.

**How it showed.** With one bit flipped in an entry's length it became ready with 52 of 60 acknowledged rows, at an older version. Without its log files it started empty.

**Cause.** Ratis takes an entry that reaches past the file's end for a torn one. Nothing outside the log said how far it had gone, or that it had existed.

**Fix.** The file `applied` says how far the log went. [A lone member whose log ends sooner](../opening-a-directory.md) refuses to start until an operator accepts the loss. A member of a group counts as blank.

**Test.** `OpeningTest.aLoneMemberThatLostAnEntryStartsOnlyOnceAnOperatorAcceptsThat`, `aLossShowsInADirectoryOfRelease4Too` and `aGroupWhoseEveryCopyOfAnEntryIsLostWaitsForAnOperator`. Without the fix the member started in seven of the first two tests' ten cases, and the group elected a leader.

**Cost.** If a majority restarts together and one of them has lost a synced entry, the group waits for `replace-member --force`, as it does for an empty directory.
