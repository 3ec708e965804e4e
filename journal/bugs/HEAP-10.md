# HEAP-10: The positions of sources were not charged

**Found by** a model that read the bounds on the catalog's heap. Rank 2.

**How it showed.** In a test of the planner, every collection took as many sources as it was offered. The 1,024 that one may have take up to 512 KiB for good, and it was counted as 10 KiB.

**Cause.** Only the number in each collection was bounded.

**Fix.** Each collection has eight sources of its own. Further ones share a sixteenth of the heap, at 512 bytes each, and no collection may have more than stays free.

**Cost.** Past that, the first write of a new source gets `no_room`. Sources that exist are never refused.

**Test.** `HeapSharesTest.sourcesStopAtTheirRoomAndLeaveEachCollectionAFew`, which failed before.
