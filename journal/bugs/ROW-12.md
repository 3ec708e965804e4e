# ROW-12: a feed of patches takes a node past its allowance

**Open.**

**Found by** a model that ran the drills of 0.4.0.

**How it shows.** A feed changes one number in rows of 4 KB, 3,000 to a batch, on a node with a budget of 128 MiB. On quiet machines the process took 567 to 676 MiB, where it may take 556.

**Cause.** [G1 grows the heap for large arrays](../headroom.md) while a marking is under way, and nothing but the machine's size limits it.

**Why it is open.** A patch no longer copies and prints its row ([ROW-5](ROW-5.md)), which makes less garbage. After that the feed took 456 and 468 MiB. But the machine was very busy, and on a busy one 0.4.0 took 452, so that shows nothing. No quiet machine was at hand to choose between G1's options.

**Test.** `HeapLimitsTest.aFeedOfPatchesKeepsANodeWithinItsAllowance` bounds the resident memory. It is marked as a race, and has not been seen to fail.
