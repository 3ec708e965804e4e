# LOG-3: a torn last entry kept a lone coordinator from starting

**Found by** a model that tested the log and the store. It killed the process as a large write began.

**How it showed.** Every start failed, over an entry that nobody had been told was saved.

**Cause.** Half an entry followed by Ratis's padding has a wrong checksum. Only larger groups forgave that.

**Fix.** [Opening a directory](../opening-a-directory.md) cuts an end that nothing shows to have been synced.

**Test.** `OpeningTest.aLoneMemberCutsATornEntryAndGoesOnInTheSameHistory` and `aLoneMemberStartsWithAHoleInWhatItNeverSynced`. Without the fix: `could not open the log in ...: Failed to initRaftLog`.

**Cost.** If the end is not plainly an entry cut short, versions and change numbers jump as after a restore, and status has a warning until the kept file is deleted. At first, writes that were under way then [failed](LOG-15.md): 3 of 87 in one trial.

## The first fix made two new bugs

It recorded a break after every cut. A model that tested the fix showed two results of that on real processes. A break gives a cell a new generation, so a cell that was killed in a write, replaced from its backup and switched on again displaced its successor. And a break looks like a restore, so a restore whose entry was torn was reported as done. An entry that was cut short was never acknowledged, so it now causes no break. See [LOG-13](LOG-13.md) and [LOG-14](LOG-14.md). With the first fix, the test above printed `[a break] expected: 0L but was: 1799356582320L`.
