# ROW-12: a feed of patches took a node past its allowance

**Found by** a model that ran the drills of 0.4.0.

**How it showed.** A feed changed one number in rows of 4 KB, 3,000 to a batch, on a node with a budget of 128 MiB. On quiet machines the process took 567 to 676 MiB, where it may take 556.

**Cause.** [G1 grows the heap for large arrays](../headroom.md) while a marking is under way, and nothing but the machine's size limits it.

**Fix.** A patch no longer copies and prints its row ([ROW-5](ROW-5.md)), and each build of patched rows waits if garbage has piled up ([MEM-9](MEM-9.md)). On a quiet machine 0.4.0 passed the limit in three runs of three, and this code in none: see [the figures](../figures-before-0.6.0.md#what-the-fixes-of-050-cost). The first change does most of it. With it alone, one run on a fairly quiet machine took 463 MiB.

**Test.** `HeapLimitsTest.aFeedOfPatchesKeepsANodeWithinItsAllowance` bounds the resident memory. **It does not show the bug:** on 0.4.0, which has neither change, it passed four runs of four, on a busy machine, the last three at 345 to 366 MiB. Unlike the feed above it sends no searches, and only 25 batches. Only that feed is known to show the bug, and that took a quiet machine.

A test that needs no quiet machine was sought, and not found. For five such batches the engine alone allocated 179 to 245 MiB each in 0.4.0, and 200 to 294 now, and its largest array was 2 MiB then and is 9 now. So less garbage does not explain the gain, and why the first change helps is not known.

**Cost.** None was measured.
