# ROW-27: a patch that filled in a new field was acknowledged, and never loaded

**Found by** a model that tested histories.

**How it showed.** On a node of 32 MiB that was 75% full, one batch gave 4,500 tiny rows a description. It got 200, and the collection was `blocked`, with every later write behind it.

**Cause.** What patches add was counted only for those that are large among their batch. In a backfill all are alike.

**Fix.** A segment says what its patches' values take as rows, in `patch_bytes`. The worker measures that by building a sample of about 64 KB, since a line's length says little of its index: plain words took 3 times their lines, and codes such as `w12345` 19 times. Lines of under 4 KB in all count eight times instead. A patch may now also meet the rows of writes that still wait, and those that earlier patches gave.

**Tests.** `PatchRoomTest.whatPatchesAddNeedsRoomToo`, with text and with vectors, and `WriteAdmissionTest.aPatchNeedsRoomForRowsThatStillWaitToBeServed`.

**Cost.** Each build of over 4 KB of patches builds that sample too, and each segment's entry has one more number. Neither was timed.
