# MEM-19: a delete by a long list took a hundred times its size

**Found by** a model that tested recorded histories.

**How it showed.** Two full nodes of 16 MiB refused a delete by filter with a list of 800 ids, a request of 32 KB, for lack of 3.6 MB.

**Cause.** A segment stores such a filter once, but the builder counted it for each row when it chose where to cut the seal. It made about a hundred segments, each with a copy.

**Fix.** Rows that are all the same delete count by their ids. What is built is still checked against the limits.

**Test.** `RewriteSizeTest.aDeleteByALongListTakesThatListOnce`. Without the fix its 20 KB list took 88,656 bytes. The finder's script passes.

**Cost.** Such a seal is read once more before it is built.
