# DISK-6: a delete by filter saved what it found in a damaged file

**Found by** a model that tested the fix of [DISK-2](DISK-2.md).

**How it showed.** One bit was flipped on one of two nodes. A delete by filter got 200 before the file was next verified, and 18,543 of its 20,000 rows stayed on both nodes for good.

**Cause.** The delete is made of the ids that searches find, and searches read their files unchecked.

**Fix.** What is saved must come from files that were verified after they were read, as a job's are. These searches are marked `verified`, through other nodes and cells too. A node reads the files of the searched copy through before it answers one. If one is bad, it is loaded again and another copy is asked. A node of the previous release ignores the mark.

**Not chosen.** Comparing two copies fails where there is one. Verifying once, after the last page, needs every node that served a page to be alive and to hold the same files.

**Cost.** A delete costs a checksum pass over the searched copies, mostly from the page cache, and has 30 s for it. Deletes that come together share passes. At first each 1,000 matches cost one: see [DISK-8](DISK-8.md).

**Since 0.7.0** [no search reads a file](../copies-in-memory.md), and this verification is gone. `DamagedFilesTest` covers every search.
