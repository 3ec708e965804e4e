# LOG-16: accepting a lost log emptied the store

**Found by** a model that tested the fixes of the log, by reading. Another reproduced it on real processes.

**How it showed.** A lone coordinator with a damaged snapshot was started with `accept-loss`. It had no collection, and within seconds 0 of the store's 2 files were left. With a whole copy of its directory put back, the 3,000 rows could not be searched.

**Cause.** The sweep spares files of collections that the catalog never made, and files of open upload epochs. A break raises both counters past every file, so all that the lost entries had named looked abandoned. By the code, `replace-member --force` did the same. A lost tail is enough for harm: if it had a compaction, its output may be the only copy of older rows.

**Fix.** The sweep takes no file whose upload epoch is from before the last break. Sparing files only while `set-aside/` exists was weighed and dropped, as a group that was forced on empty disks has no such folder.

**Test.** `BreaksTest.theSweepSparesFilesThatALostLogMayHaveNamed` and `theSweepTakesWhatWasAbandonedSinceTheLastBreak`. Without the fix: `Expecting empty but was: ["1/0-ab", "1/9-ab", "2/9-ab"]`.

**Cost.** Unused files from before a break stay for good, as does an older file whose delete a failover cuts off. The catalog that goes on still deletes files that it uses once it has replaced or dropped them, so a repair needs a copy of the store from before that. No format changed.
