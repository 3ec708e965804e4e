# MEM-17: nodes that are full of small rows with revisions refuse plain deletes

**Open.** **Found by** a model that tested the fixes to rows and drafts.

**How it shows.** Two nodes of 8 MiB were filled with 190,000 small rows that had a `_revision`, in 64 shards. After 6,000 to 7,000 plain deletes, the next got `no_room` for as long as was waited, which was up to 40 s. So did batches of ten, and a delete by filter. The nodes rested at 96.6%, and nothing was `blocked`. It showed in 2 of 4 rounds, and in 0 of 6 without revisions. Nothing is lost.

**Cause.** `Intake` takes a delete with no revision of its own for one that frees more than it leaves, so it may use the room that [MEM-3](MEM-3.md) keeps for emptying a node. But its row's revision stays for about four days, and is about as large as a small row. Compaction then gives little or nothing back. That is from reading and from the simulator, and was not measured on real processes.

**Why it is open.** It was found too late for a cure to be built. Refusing such deletes sooner would not empty the node, and [forgetting revisions early](../emptying-a-full-node.md#options-for-tombstones) would let a late write bring its row back. A deleted row's revision would have to take less room than its row did, however small that was.

**Test.** `MemoryTest.soCanOneWhoseSmallRowsHaveRevisions` is expected to fail. Its rows are just as large as their deletes. The test before it deletes the same rows without revisions, and passes.
