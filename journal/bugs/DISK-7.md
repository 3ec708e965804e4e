# DISK-7: the command gave up on a large delete by filter

**Found by** a model that tested the fix of [DISK-6](DISK-6.md), before its release.

**How it showed.** On two busy cores, `tidemark delete` of 95,000 rows in 0.7 GB failed after 10 s, and the rows stayed.

**Cause.** Each page of 1,000 matches now verifies the searched files, and the command still had the timeout of a brief call.

**Fix.** It waits for 300 s, as a batch of rows does. [DISK-8](DISK-8.md) is what is left.

**Cost.** It may retry that long on a cluster that does not answer.

**Test.** `DeleteTimeoutTest.theCommandWaitsLongEnough` checks the default.
