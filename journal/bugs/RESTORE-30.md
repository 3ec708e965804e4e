# RESTORE-30: emptied coordinators that restarted could not be restored into

**Found by** a model that tested the fix of [LOG-35](LOG-35.md).

**How it showed.** Two or three emptied coordinators restarted before `restore --archive` was run. No coordinator led again, though the nodes and workers were running.

**Cause.** A majority that has restarted needs a node or worker of its own to look in the store for replaced members and for its archive. Those that were running belonged to the lost cluster.

**Fix.** A member that knows of no store, and has no node or worker, asks the lost cluster's. If most of them find neither a mark nor a note of this group, it has no replaced member and no archive there. The release before answers that question too.

**Cost.** None. With no node or worker running at all, or after a restore that failed once it had marked the store, the group still waits until one is started.

**Test.** `LostDisksTest.theyCanBeRestoredIntoThoughTheyHaveRestartedSince`.
