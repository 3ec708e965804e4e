# ROW-6: rows with many repeated keywords put every worker in a crash loop

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** 20,000 rows each listed 400 of 1,000 vehicles, and took 30 MiB. A patch of every price, or a draft that changed the price's type, ran each worker of 1 GiB out of heap. The job then went to the next.

**Cause.** A job cut its segments by stored bytes, but held patched and converted rows parsed, with a string for each keyword of each row: 35 times as much.

**Fix.** Such a row is a `DerivedRow`, which holds only what changed. A segment also ends where [building it](../weighing-a-build.md) would take more than a quarter of the heap, as when those keywords become text.

**Test.** `SmallHeapTest` runs the compaction and two conversions in a process with 139 MiB of heap. Without the fix each printed `Terminating due to java.lang.OutOfMemoryError: Java heap space`.

A cluster of 0.4.0 whose worker had exited on such a patch was killed and started on the fix. It served all 19,943 rows, and settled.

**Cost.** Such rows are read twice more, to weigh them. A conversion of text may give more and smaller segments, which compactions then join.
