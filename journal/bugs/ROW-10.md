# ROW-10: a patch of rows of 1 MB put nodes in a crash loop

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** In a container of the manual's size, a node has a heap of 139 MiB. A patch of the price of four rows, each with 1 MB of part numbers, ran it out of heap at every start.

**Cause.** A node indexed up to 3 MB of patched rows at a time, on each of eight threads, and such text takes over fifty times its length.

**Fix.** Builds are cut [by the heap that they take](../weighing-a-build.md), and take turns in a quarter of it. One row cannot be cut, so the splitter no longer holds all the words of a text at once, and a node may take 40% of its container for its heap, not 25%.

**Tests.** `SmallHeapTest` with `OPEN_PATCHES_OF_LARGE_TEXTS` printed `OutOfMemoryError` without the fix. `HeapLimitsTest` patches the three worst rows that we know on a real node in 428 MiB. It already passed with the first half of the fix, on an empty node. The second half is for one whose heap also holds small objects and requests.

A related case came from reading the code. A node that opened a row afresh held all its unsettled patches at once, so 40 batches of 5 MB for one row ran it out of heap (`OPEN_MANY_BATCHES_FOR_ONE_ROW`). `Write` now reads them in place, one at a time. A worker that joins such batches without their row still holds them.

**Cost.** Large patches of different collections are indexed one after another on a small node.
