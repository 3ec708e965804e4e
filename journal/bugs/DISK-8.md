# DISK-8: the largest deletes by filter can outlast a client's timeout

**Found by** a model that tested the fix of [DISK-6](DISK-6.md), before its release.

**How it showed.** In 1.4 GB, 199,500 matches took 99 s on two busy cores, and the clients wait for 60 s. 90,000 took 24 s, against 2.2 s before that fix. Each is one run, and the machine's load differed.

**Cause.** Each page of 1,000 matches verifies all files of the searched copies, so the time grows with the matches times the bytes.

**Why it is open.** A longer default would make every other call slower to fail. The fix left to try is to verify fewer times, with larger pages. Until then, give the client a longer timeout, or delete by narrower filters.

**Test.** `DeleteTimeoutTest.theLibraryWaitsLongEnough` is expected to fail. It only compares the Java client's default with that measurement.
