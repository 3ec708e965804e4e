# A dropped collection can be refused the room that it left

**Open.** It is a refusal, and nothing is lost.

**Found by** `CollectionRestoreTest` in CI, when a round of placement fell between a drop and a restore.

**How it showed.** Three nodes of 12 MB were about 92% full. One collection was dropped, and restored 20 s later. That got `no_room`, lacking 46,634 bytes of 11 MB. With two copies, a restore during a move lacked 1.4 MB, and fitted once the move had ended.

**Cause.** After the drop, other collections spread over the freed room. The restored one must then be split otherwise than its segments were cut, and a segment that spans a split is charged to both nodes. The restore's check also counts both ends of a move, and starts no move itself.

**An attempt.** With ten seeds of the simulator it was refused ten times, lacking 47 KB to 903 KB. `5f1796fd` then tried to give each node the longest run of shards that fits its last line, in every rotation of the nodes. Six of the ten fitted. We took it back: it would have hidden the test and left the bug, it searches on the planner's thread, and its splits can put both copies of a shard on one machine.

**Why it is open.** A shard there takes about 700 KB, which is more than the nodes have to spare, so we believe that the other four fit only if other collections move. A refused restore would have to count as demand for a collection that the catalog does not have, and the command would have to wait for those moves. That was too large a change just before the release.

**Test.** `CollectionRestoreTest.nodesTakeBackWhatWasDroppedAlsoOnceOthersHaveSpread` is expected to fail, and may not pass. Its dropped collection is one shard of over half a node, and it first checks that every node has since taken too much for that. So no draw makes it fit, and only moves can. It asks for two minutes, to give a fix time for them. The first test of this bug lacked only some kilobytes, and was allowed to pass. The class's test of full nodes passed with all ten seeds. It was not run on real processes.
