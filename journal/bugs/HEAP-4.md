# HEAP-4: A copy's definition is not charged to its node

**Found by** a model that fixed [HEAP-1](HEAP-1.md).

**How it showed.** In a test of the planner, a node of 4 MiB was given 7 MB of synonyms. No process was seen to end.

**Cause.** A node keeps the definition of each collection that it holds, outside its budget. The largest list of ordinary words takes about 90 KB, and equal lists count once. So a thousand copies with different such lists take 90 MB. Only the coordinators' room for definitions bounds that.

**State.** Open, and not yet attempted. The charge belongs in every sum of a copy's need, on the leader and on the node, and setting synonyms must then ask for room as new index settings do.

**Tests.** `HeapSharesTest.synonymsNeedRoomOnTheirNodes` is expected to fail.
