# DISK-7: the command gave up on a large delete by filter

**Found by** a model that tested the fix of [DISK-6](DISK-6.md), before its release.

**How it showed.** On two busy cores, `tidemark delete` of 95,000 rows in 0.7 GB failed after 10 s, and the rows stayed.

**Cause.** Each page of 1,000 matches verified the searched files.

**Fix.** The files are verified once: see [DISK-8](DISK-8.md). The first answer only gave the command a timeout of 300 s, and has been taken back.

**Test.** `LargeDeleteTest`.
