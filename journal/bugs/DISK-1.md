# DISK-1: a file that went bad at rest was used again

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** One flipped bit in a worker's cache made a publish delete 500 rows. One in a pinned cursor's file gave 786 wrong rows.

**Cause.** The cache trusted a file that it had verified once. By reading, a job's mapped inputs and its scratch files could also go bad while it ran, and the output's new checksum would have vouched for that.

**Fix.** The cache reads a file through at each use. A job checks its inputs again before its result or refusal counts, and its scratch files against checksums that were taken as they were written. A bad file in the cache is fetched again, and status warns of the disk for 15 minutes.

**Cost.** One or two more passes over a job's files, mostly from the page cache. Each job of a publish makes them over the rows that it looks ids up in, and each page of a replaced pinned version over the files that it loads. These were not timed.

**Test.** `FetcherTest`, `ObjectCacheTest` and `ScratchTest`.
