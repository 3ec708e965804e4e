# LOG-3: a torn last entry kept a lone coordinator from starting

**Found by** a model that tested the log and the store. It killed the process as a large write began.

**How it showed.** Every start failed, over an entry that nobody had been told was saved.

**Cause.** Half an entry followed by Ratis's padding has a wrong checksum. Only larger groups forgave that.

**Fix.** [Opening a directory](../opening-a-directory.md) cuts an end that nothing shows to have been synced. A lone member then records a break, and keeps the file.

**Test.** `OpeningTest.aLoneMemberCutsATornEntryAndUsesNoNumberTwice` and `aLoneMemberStartsWithAHoleInWhatItNeverSynced`. Without the fix: `could not open the log in ...: Failed to initRaftLog`.

**Cost.** After such a start, versions and change numbers jump as after a restore, and status has a warning until the kept file is deleted.
