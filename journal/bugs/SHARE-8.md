# SHARE-8: On nearly full nodes a flood got its neighbours' writes `no_room`

**Found by** a model that tested the fix of [LOAD-2](LOAD-2.md). Rank 3.

**How it showed.** On two nodes of 16 MiB that were 93.5% full, 100 writers updated rows of one collection. Its five neighbours got `no_room` for 49 of 373 writes, and for 39 of 455 in a second run.

**Cause.** Collections took turns only at room that tails held. Once the flood's replaced rows held a node at its line, whoever came was refused.

**Fix.** Within 4% of that line, `HeadroomShares` counts each collection's small writes by the second. One that has taken more than the average and more than stays free gets `backlog`, and its nodes compact. In the same two runs none of the neighbours' 836 writes was refused.

**Cost.** The flood had 2,966 and 10,262 writes saved, where it had 4,487 and 8,709. These are single runs on a busy machine. A flood of large writes has no such share.

**Test.** `TailRoomTest.aFloodLeavesItsNeighboursSomeOfTheLastRoom`, which failed before.
