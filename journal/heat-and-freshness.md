# Copies for heat cost freshness

## The problem

Every copy of a collection loads every seal, and every node with a part of one is an entry that must answer with it. At full size the hottest collection had 13% of the seals and about 20 entries, while no node was over 29% busy. Its freshness was the slowest of 20 offers, and that stage took 21 ms in the worst twentieth of seals. The planner's work for a seal grows with the replicas too.

## What changed

Copies for heat left the search for moves. They are optional, so they are never moved or mended: `ExtraCopies` places each in one proposal, whole if a node has room and otherwise in at most four parts, and drops any that is in trouble. Before, the search placed them a few shards at a time wherever a little room was left, which is where the turns of 13 s went.

Whole copies alone will not do. At Tidewell's size an average copy is 11% of a node, and about 8% is free.

A hot collection now gets enough copies to use 20% of each node, not 10%. That change alone, in `bench planner` at 300 nodes, two runs side by side on a shared machine:

| share of a node | CPU for each seal | a turn, p99 | a seal's wait, p99 | memory with the extra copies |
| --- | --- | --- | --- | --- |
| 10% | 1,138 µs | 2.55 ms | 6.3 ms | 92.4% |
| 20% | 923 µs | 1.13 ms | 3.6 ms | 91.1% |

The price is that a hot collection's nodes are busier: about 40% of their cores where the mean is 20%. The rule that added one more copy every 2 s while a node stayed hot is gone too. It added copies of a collection that was no longer the cause.

In the run at 10%, the failed node's copies took 16 s to replace, against 0.3 to 0.7 s in every other run. That was not traced.
