# An ordered compaction never started beside small writes

**Found by** `bench big built-in`, which compacted at 5 MB/s.

**How it showed.** Beside 20 small writes a second, no compaction ran for 95 s, and nearly every write was flushed alone.

**Cause.** An order covers the tail's entries too, whose segments get later numbers. So their flush moved the order on to the newest change. That took in the entries saved meanwhile, whose flush moved it again. The compaction waited for a flush during which nothing was written.

**Fix.** `Counters.orderedAt` keeps the order's own place, and only entries up to it are waited for.

**Test.** `OrderedCompactionTest`.

**A wrong guess** was that the benchmark's own listings, each of which asks for a flush, starved the job.
