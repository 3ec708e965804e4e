# TEST-5: A restore was refused though status had shown a complete archive

**Found by** one run of CI, in `LostDisksTest.theyCanBeRestoredIntoThoughTheyHaveRestartedSince`. It is a refusal, and nothing is lost.

**How it showed.** Status showed no lag, the coordinators were killed and emptied, and the restore said for good that "nothing confirms that this archive is complete". The node and the worker had run throughout.

**Cause.** The leader told them of the [archive's end](STORE-34.md) only twice a second, and status spoke at once. Usually a collection's last records wait a second for the archive's second file, and by then a word has named the first. If the first file has them all, the lag ends before any word has named a file.

**Fix.** Before status says that there is no lag, the leader sends that word, unless it has sent the same. The node that asks gets both on one connection, in order.

| also weighed | why not |
| --- | --- |
| Tell after each file. | It narrows the race and leaves it. An archive that is written at once would also send each write's word to every node. |
| Tell at each status. | Every node asks for status when it is scraped, so the messages would grow with the square of the nodes. |
| Have status show the lag that was last told. | It would show 0 for half a second after a write. |

**Cost.** At most one more message to each node and worker for each file, and only while status is being read.

**Test.** `LostDisksTest.theArchivesEndIsKnownOnceStatusShowsNoLag` slows the store, so that the first file has everything. Without the fix it failed with the same message in two runs of three. It can miss the bug, if the periodic word falls into the 50 ms or so before the kill. Its first form kept the store down until a search was served, and hung once in 18 loaded runs, before the step under test. We believe that its leader had been starved of time, and such a leader confirms no search until it has looked in the store.
