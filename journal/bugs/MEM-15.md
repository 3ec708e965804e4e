# A full cluster's backup does not fit a cluster of the same size

**Open.** **Found by** a model that tested the operator's tools.

**How it shows.** Three nodes of 12 MiB are filled with five collections of one copy, and their backup is restored into three more. Two minutes later some shards have no copy, and their collections are `blocked` by memory, while one node holds 8.2 MiB. Nothing is lost, and more memory ends it. It was seen again after the fixes of [MEM-7](MEM-7.md) and [MEM-8](MEM-8.md).

**Cause.** By reading: a restore drops the placement, so collections are split at other shards than before. A segment that spans the split is charged whole to both nodes, and there is no room to cut it.

No fix has been tried, for lack of time. A restore could keep where each copy was split.

**Test.** It has none yet.
