# A full cluster's backup did not fit a cluster of the same size

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes of 12 MiB were filled with five collections of one copy, and their backup was restored into three more. Two minutes later some shards had no copy, and their collections were `blocked` by memory, while one node held 8.2 MiB.

**Cause.** A restore dropped the placement, so collections were packed anew and split at other shards. A segment that spans the split is charged whole to both nodes, and there was no room to cut it.

**Fix.** A backup keeps the copies that were asked for. If the new cluster has as many nodes as held those, each takes one old node's, in the order of their names. Placement goes on from there as after any change of budgets or machines. A forced group, and a backup of 0.4.0, are placed afresh as before, so old logs replay the same.

**Test.** `FullRestoreTest`. Without the fix a collection stayed blocked in all five shapes that were tried.

**Cost.** A backup's catalog is a little larger.

**Still open.** The fix is of the packing that is known to fit, and not of packing in general. Two tests of `FullRestoreTest` are expected to fail, each with collections that are still `blocked` after two minutes. In `evenIfThatIsSmall` the new cluster has the three nodes of 12 MB and a fourth of 1 MB, so the old packing would fit. With a fourth of 12 MB, nothing stays blocked. In `alsoFromABackupWithoutItsPlacement` it has the same three, and the backup lacks its placement, as one of 0.4.0 does. No better packing was tried.
