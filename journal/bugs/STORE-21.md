# Compaction could outrun a backup for ever

**Found by** the model that listed the promises, by reading.

**How it showed.** A collection that was rewritten faster than it could be copied failed the whole backup after 100 passes, though writes are promised to go on beside one.

**Cause.** A backup held nothing. Each pass found one of its files deleted, and began that collection again.

**Fix.** From its second pass on, a backup names the files that it still lacks, and the planner deletes none of them, nor lets a sweep. The hold is a lease of 30 s in the leader's memory. One that comes late, or is lost in a failover, costs another pass.

To pause all deletions was weighed, and would grow the store by all that is replaced during the backup. A temporary checkpoint has no drafts, and outlives a command that is killed.

**Test.** `BackupTest.oneThatIsAlwaysCompactedFasterThanItIsCopiedHasItsFilesHeld`, and `JobsTest.aBackupsFilesStayUntilItLetsGoOrFallsSilent` for the planner. Without the hold the first ran out of passes, and the second saw the files deleted.

**Cost.** The store keeps one image of the collections that were outrun, while they are copied. Four backups can hold 50,000 names each in the leader's heap.
