# OWN-10: two withdrawals waited for each other

**Found by** a model that tested the fix of [OWN-2](OWN-2.md).

**How it showed.** A bad seal could not be withdrawn before a later one of its source. That one had been compacted to nothing, and was said not to be waiting. And a copy that had compacted one of its collection's seals was told that the seal came from before an upgrade.

**Cause.** Whether a seal waits, and whose it is, were judged by the files that a compaction had left in it. Both came with OWN-2's fix.

**Fix.** A seal can be withdrawn while it has a position to give back, and a following copy takes that withdrawal. A compaction's outputs do not count for whose seal it is.

**Cost.** None.

**Test.** `RefusedFilesTest.aSealThatWasCompactedToNothingIsWithdrawnWithItsPosition` and `aCollectionsSealStaysSoWhenACopyCompactsIt`.
