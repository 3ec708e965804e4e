# A conversion that uploaded for over ten minutes never ended

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A draft with more shards was never filled over a slow link. Every try failed with "uploaded too long ago".

**Cause.** One job converts a whole shard and submits once, and a file could be committed only for ten epochs, after which a sweep may have taken it. Any job could meet this: a compaction or a merge of seals uploads as it goes, and even one file is named before it is sent.

**Fix.** While a job runs, the planner lets no sweep take its collection's files of the epochs that were open when it began. A change names its job, and may have files of those epochs. Under a later planner, or once the job is given up, the old rule holds, and the job is done again.

A job that submits as it goes was the other option. It would have cured conversions alone, since a compaction must be one change. Keeping the files for any change of the collection was rejected too: a late copy of an earlier change could then name files that were deleted, after their receipts had gone.

**A second fault.** A conversion also reads the draft's rows, which a compaction may replace meanwhile. The job then missed a deleted file, and that counted as failing for good, which ends a publish with 409. A missed file now counts only if the draft still needs it.

**Tests.** `LongConversionTest` failed with "uploaded too long ago". `LongJobTest` has the sweep, a compaction, and who else may not commit. `DraftJobsTest.aConversionFailsForGoodOnlyIfTheFileThatItMissedIsStillNeeded` has the second fault.

**Cost.** A collection's stray uploads stay in the store for as long as its longest job. Such a job must end under the leader that began it.
