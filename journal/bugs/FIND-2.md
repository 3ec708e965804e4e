# A compaction changes which rows a query matches

**Open.** `KnownMissesTest.aCompactionChangesNoMatches` is expected to fail.

**Found by** a model that tested rows, drafts and searches.

**How it shows.** Of 2,000 cables all but three are deleted. `cable` matches those three. After a compaction it also matches 20,000 tables, as a typo.

**Cause.** A word is sought with typos if the summary says that under 10 rows have it. The summary counts deleted rows until they are compacted away, and the compaction then shrinks the count of stored rows, which calls for a new summary.

**Why it is not fixed.** I worked through three ways, and built none.

| way | what stands against it |
| --- | --- |
| Count each word's live rows in the search itself. | It is the only exact one. The count spans all shards and decides what each must look for, so every query needs a second round. |
| Call for a summary by the nodes' exact count of live rows, which a compaction does not change. | Alone it is worse than the bug: the summary would be made before the compaction, count the dead rows, and never be put right. |
| That, and leave dead rows out of the summary. | This is the one to build. The job must then read the rows objects of the shards that it samples, vectors included, and carry out their patches. It changes `Engine.writeSummary` and the sample, and so needs the relevance benchmarks. There was no time to do it well. |
