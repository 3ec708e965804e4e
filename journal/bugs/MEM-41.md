# MEM-41: a neighbour's refused writes cost a rollback on tiny nodes

**Found by** a model that tested the fix of [MEM-26](MEM-26.md). It was a regression: 367849ef takes that rollback.

**How it showed.** On nodes of 16 MiB, a collection of 45% shared most of its files with a checkpoint of 52%. A neighbour filled the nodes, and was dropped. The rollback then got `no_room`.

**Cause.** The neighbour's refusals had the collection's segments joined and packed. It then shared little with the checkpoint, and a rollback needs memory for the old and new segments together.

**Fix.** `Scraps` packs no segment that a checkpoint has, and joins or narrows one only if a compaction made it, as 367849ef did. Those leftovers may be mostly overhead, so sparing them too could lock out a node that the last release kept open. A collection is surveyed again when it gains or loses a checkpoint.

Packing nothing while the collection's own rollback is refused had been tried, and did not help: the neighbour's refused writes had already done it.

**Cost.** Segments that a checkpoint has keep the overhead that MEM-26 removed, which was up to 11% of a node of 16 MB in the simulator. We chose the rollback over those rows, since the last release refuses them too. Any other compaction can still part a collection from its checkpoint, as the manual says.

**Test.** Two of the three cases of `PackingTest.aNeighboursRefusedWritesCostNoRollback` fail without the fix. The first finder's run on real processes was not repeated.
