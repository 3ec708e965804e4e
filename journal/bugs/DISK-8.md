# DISK-8: the largest deletes by filter outlasted a client's timeout

**Found by** a model that tested the fix of [DISK-6](DISK-6.md), before its release.

**How it showed.** In 1.4 GB, 199,500 matches took 99 s on two busy cores, and the clients wait for 60 s. 90,000 took 24 s, against 2.2 s before that fix. Each is one run, and the machine's load differed.

**Cause.** Each page of 1,000 matches verified all files of the searched copies, so the time grew with the matches times the bytes.

**Fix.** A search that is marked `verified` lists all its matches in one page (`IdListing`), so each file is verified once, after it was read. The heap bounds a page to 8 MiB of ids, which is 200,000 of 41 bytes. A delete has at most 32 MiB of lines, so the longest ids take about five pages. A count comes first, so that too many matches are refused before any is listed. A node of the previous release still stops at 1,000, and the page then ends where that part does, so nothing is gated.

**Not chosen.** Short pages and one verification at the end need every node that served a page to hold the same files until then. Short pages that are checked against one verified digest of the matches need one version throughout, and a pin can be lost.

**Cost.** One more search for each delete. The largest page takes about 35 MB of heap on its nodes, among the large searches. While a cluster has nodes of both releases, pages can still be short.

**Tests.** `LargeDeleteTest` counts the bytes that a real node reads for 49,990 matches. Without the fix that was 50 passes over its files. `IdListingTest` has long ids, and a node that stops at 1,000.

**Since 0.7.0** [nothing is verified](../copies-in-memory.md), and `LargeDeleteTest` requires that no file is read. The long pages stay, since each page goes through all the matches.
