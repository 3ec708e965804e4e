# ROW-5: many patches of few rows froze whole nodes

**Found by** a model that tested rows, drafts and searches, and by one that tested memory, hangs and crashes.

**How it showed.** One batch of 40,000 patches of a row of 500 KB stopped its nodes for 17 to 50 s, for every collection. So did one patch with a long run of accents ([GUARD-4](GUARD-4.md)).

**Cause.** A version with up to 256 new ids was opened on the event loop of the coordinators' link, whatever their work. And each patch copied, checked and printed its whole row, to see whether that had passed 1 MiB.

**Fix.** A version that has any edit is opened in a lane of its own, so neither the event loop nor a plain seal waits for patches. The event loop also no longer opens a version without a seal as new as its base's newest: a compaction that dropped the newest delete could have it walk every id. `OpenRow` reads, sorts and measures each value once, so a patch costs what it names, and a condition on an array is a binary search.

**Tests.** `EventLoopTest` found the work on the thread `link-7-1` without the fix. `PatchWorkTest.manyPatchesOfALargeRowDoNotEachCopyIt` allocated 5.8 GB for 2,000 patches of a text of 500 KB, and allows 200 MB. Its row has since gained an array, for the conditions.

**Cost.** A small seal of a collection with revisions or patches waits for another thread to wake. A node has up to four more threads.
