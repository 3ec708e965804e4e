# A dropped collection can be refused the room that it left

**Open.** It is a refusal, and nothing is lost.

**Found by** `CollectionRestoreTest` in CI, when a round of placement fell between a drop and a restore.

**How it showed.** Three nodes of 12 MB were about 92% full. One collection was dropped, and restored 20 s later. That got `no_room`, lacking 46,634 bytes of 11 MB. With two copies, a restore during a move lacked 1.4 MB, and fitted once the move had ended.

**Cause.** After the drop, other collections spread over the freed room. The restored one must then be split otherwise than its segments were cut, and a segment that spans a split is charged to both nodes. The restore's check also counts both ends of a move, and starts no move itself.

**Why it is open.** It was found just before the release, and no fix was built. A refused restore could count as demand, so that shards move away for it.

**Test.** `CollectionRestoreTest.fullNodesTakeBackWhatWasDroppedAlsoOnceOthersHaveSpread` is expected to fail. It was not run on real processes.
