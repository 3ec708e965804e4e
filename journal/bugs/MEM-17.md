# MEM-17: nodes that were full of small rows with revisions refused plain deletes

**Found by** a model that tested the fixes to rows and drafts.

**How it showed.** Two nodes of 8 MiB were filled with small rows that had a `_revision`, in 64 shards. After about 6,000 plain deletes, the next got `no_room` for good. The nodes rested at 96%, and nothing was `blocked`.

**Causes.** A deleted row's revision stays for days, and is nearly as large as a small row. That alone would only free nothing. Three things made the deletes take room.

| cause | seen | fix |
| --- | --- | --- |
| A rewrite grew. Each row has a seal number and an epoch, as wide as its segment's largest, so one deleted row widened them all. | On real processes, 15 bytes a row became 18 to 20, and the compactions were given up. | Segments with revisions have both 4 bytes wide from the start. Readers take any width, so the format is the same. |
| A compaction of the deletes kept the revisions in segments of its own, whose overhead stayed. | In the simulator, six of them took the node from 96% to 97.2%. | A plain delete stays plain until its row's segment is compacted, and the revision takes the row's place. |
| The planner joined segments as if their hidden rows would go. | In the simulator, outputs of 500 KB waited for ever for a slot of 320 KB. | A segment that may have revisions counts whole. |

| not built | why |
| --- | --- |
| [Forgetting revisions early](../emptying-a-full-node.md#options-for-tombstones) | A late write would bring its row back. |
| Keeping room in the ledger for each small row | Placement would not see it, and writes would be refused on nodes that look two thirds full. |
| Widening every segment with revisions | Those of 0.4.0 would grow at their next compaction, on nodes that may be full. |

**Tests.** `MemoryTest.soCanOneWhoseSmallRowsHaveRevisions` failed with `LOCKED_OUT: shop refused`, and still did with only the third fix. `RewriteSizeTest` has the first two: without the fix, deleting one row in a hundred took a segment from 26,318 bytes to 32,318. On real processes an early form of the first fix took the deletes from 5,500 to over 70,000, when that run was stopped.

**Cost.** A row with a revision takes up to 8 bytes more, and 4 once its collection has had 65,536 changes. Rows of 15 bytes so lose a third of their capacity. A revision is dated when its row is compacted, which may be later.

**Segments of 0.4.0.** Those have no such room, and grew when their first row was deleted. From feature level 2 on, their rewrites use [format 7](WAKE-4.md), which lists a deleted row's new numbers apart from the others'. `RewriteSizeTest.norOfThoseThatWereStoredWithoutRoom` was expected to fail, and passes at that level. No node that 0.4.0 had filled was tried.
