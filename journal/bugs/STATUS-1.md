# STATUS-1: With no worker, status said that a served collection was blocked

**Found by** a model that followed the manual as a new user.

**How it showed.** The only worker was killed beside a feed of small writes. All were saved and served, while status said `blocked` and "writes fail".

**Cause.** Any job that was due counted as a blockage if there was no worker, as it had when every write needed one.

**Fix.** The collection is `blocked` only while something waits for a job: writes are refused or stall, a compaction or index was ordered, or it is a draft. Otherwise it is `rolling`, with a wait of `no_worker`. The cluster's problem says that large writes fail.

**Test.** `StatusWaitsTest.withoutAWorkerOnlyWhatWasAskedForAndNeedsOneIsBlocked`, which failed before.
