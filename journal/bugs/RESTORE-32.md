# RESTORE-32: A rollback brought back an earlier checkpoint of the same name

**Found by** a model that tested the record of clients' requests. Rank 1. It came with the fix of [MEM-23](MEM-23.md).

**How it showed.** A rollback to `good` got `no_room`. A field was added, the analyzer was changed, and `good` was set again. Within a minute a second rollback got 200, and brought back the old fields and analyzer: a search that had found 1,999 rows found none.

**Cause.** The refusal leaves a stage for 60 s, and a later rollback published any stage of the same name. That name has only the checkpoint's name and its newest write, which fields and settings do not move.

**Fix.** The planner remembers what each stage was made from: the checkpoint's rows with their definition, the stranded writes, and the collection's edition. A rollback drops a stage unless all three are as they were, and begins it again. A planner knows nothing of a stage that it did not begin, so it drops that too. This one rule covers a checkpoint that was set again, or deleted and made again, stranded writes that have changed, a publish or rollback in between, a restore, and a stage that an earlier release left. A user's draft is never a stage, and dropping a collection drops its stages.

**Cost.** A rollback that is still loading begins again after a failover, or when its checkpoint's rows move from the log to the store.

**A file that the stage left out.** A stage leaves out the files that the nodes hold when it begins. A compaction could free one of those while it loaded, and if the store had lost it too, the rollback was saved and could never be served. A rollback is now saved only while the stage and the collection's served copies hold all its files between them. If they no longer do, it begins again with a stage of the whole checkpoint, which depends on nothing else.

Staging the whole checkpoint every time would be simpler, but charges the shared segments twice, so tight clusters would refuse rollbacks that fit. Staging only what is missing again could go on for as long as compactions do. The cost is a second load in that rare case, which needs room for the whole checkpoint. `StaleStageTest.aRollbackIsSavedOnlyWhileTheNodesHoldAllItsFiles` failed before.

**Test.** `StaleStageTest`, whose three cases failed before: set again, deleted and made again, and set again before a failover. The other ways have no test of their own.
