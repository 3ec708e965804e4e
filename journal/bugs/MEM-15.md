# A full cluster's backup did not fit a cluster of the same size

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes of 12 MiB were filled with five collections of one copy, and their backup was restored into three more. Two minutes later some shards had no copy, and their collections were `blocked` by memory, while one node held 8.2 MiB.

**Cause.** A restore dropped the placement, so collections were packed anew and split at other shards. A segment that spans the split is charged whole to both nodes, and there was no room to cut it.

**Fix.** A backup keeps the copies that were asked for. If the new cluster has as many nodes as held those, each takes one old node's, in the order of their names. Placement goes on from there as after any change of budgets or machines. A forced group, and a backup of 0.4.0, are placed afresh as before, so old logs replay the same.

**Test.** `FullRestoreTest`. Without the fix a collection stayed blocked in all five shapes that were tried.

**Cost.** A backup's catalog is a little larger.

**Without that placement.** On another number of nodes, or from a backup of 0.4.0, collections stayed blocked. That had two more causes.

| tried, on three nodes of 12 MB that were 95% full | result |
| --- | --- |
| One collection at a time, as before, but filling each node to its line | A collection was split where 0.9 MB lay on both nodes, and the last lacked 1 MB. |
| `Packing`: all together, the largest first and then in other orders, split where least is wasted | Every shard was served. But compactions of up to 2 MB then lacked room. |
| That, and no compaction before a collection has nodes, whose budgets bound its segments | Nothing blocked. |

The packing waits up to 3 s for nodes that have yet to greet the new planner. A waiting compaction that was planned for a larger budget is now planned again (`StuckRewritesTest`). `FullRestoreTest.evenIfThatIsSmall` and `alsoFromABackupWithoutItsPlacement` failed with `blocked after the restore`.

The search is bounded, and packing is hard, so it can miss a packing that exists. None of the shapes that were tried showed that. They ran in the simulator only.
