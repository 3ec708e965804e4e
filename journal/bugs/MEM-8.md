# After budgets shrank, segments of a third of a node were never split

**Found by** a model that tested memory, hangs and crashes. [The memory rule](../one-memory-rule.md) had noted the shape.

**How it showed.** Nodes restarted with budgets of which one segment was 35%. It stayed so, and small writes were refused. In another run, four collections on budgets of 8.5 MiB that they filled to 85% grew to 93%, and all writes got `no_room` while status said `settled`.

**Cause of the first.** A split needs its outputs beside its input, so such a segment can be split only on a node that has little else. Placement knew the slot that a node had, but not the one that a move would bring. It moved the segment to where it lacked room again. Nothing cleared a node for it, and second copies took any room that came free. The same slot kept out deletes, and the only copies of other shards, which then went unserved beside a node that was 35% full.

**Fix.** A move is weighed with what it does to both nodes' slots. For a node that can rewrite nothing and has no second copy to give up, another is cleared: of the same collection's shards too, and of second copies if need be. No missing copy takes that room meanwhile. A slot that cannot be had keeps out neither deletes nor an only copy.

**Cause of the second.** Each segment of about 300 KB is charged 15% more than its rows. Halving had made the parts as small as half of what was allowed. But at that size no cut leaves room for both the overhead and a slot, so the cluster really is full.

**Fix.** A large segment is cut into the fewest even parts, which left those nodes at 89 to 92% with 1.8 copies of one collection, where they had been at 91 to 95% with 1.6. A collection is `blocked` while its write is refused by a node that keeps a larger slot and has nothing left to do. A node that is merely full stays `settled`, with the problem `no_room`.

**Tests.** `SmallerBudgetsTest.segmentsOfAThirdOfANodeAreSplitToo` failed with `DEADLINE`, and now has six shapes. Two more tests there want `blocked` where no node can be cleared and where the splits leave the nodes full, and then follow its remedies.

**Cost.** A shard may have one copy fewer while a node is cleared.
