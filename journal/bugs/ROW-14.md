# ROW-14: a worker ran out of heap on a large conversion, or on many small writes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A worker of 1 GiB exited when a draft spread 7 million rows over 16 shards. It also exited when 200 writers sent bodies of just under 128 KB, whose words all differed, to 50 collections.

**Cause.** A conversion held all the ids of its inputs, to sort them by their new shards. Small writes were bounded only by their bodies' length, and each collection's were indexed at once, at up to 80 times that.

**Fix.** A conversion sorts and builds in runs of an eighth of the heap. An id is in one run only, so the segments of two runs may overlap in their ranges. Small seals of over 16 KB take turns in another eighth, at their worst weight, and give it back before any upload. A large write's weight now also counts hyphens and the characters of unspaced scripts as words.

**Tests.** `SmallHeapTest` with `RESHARD_MANY_TINY_ROWS` printed `OutOfMemoryError` without the fix. In `HeapLimitsTest`, 60 small writes at once ended a worker of 256 MiB, and the next write got `no worker is running`. The new weight of large writes has no test on a real heap.

**Cost.** A conversion of over about 750,000 rows a job, on a worker of 1 GiB, gives more and smaller segments. That worker builds 12 seals of 128 KB at a time.
