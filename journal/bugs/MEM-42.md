# MEM-42: a node kept a patched row that a compaction had stored

**Found by** a model that ran `AgainstModelTest` with 60 seeds for [MEM-40](MEM-40.md). Seed 48 failed without that fix too.

**How it showed.** A node that had followed the versions served eight rows from a segment of its own, and hid their stored copies, which a fresh node served. Both stand for the same writes, so it cost memory.

**Cause.** A row's last write was ignored and had been pruned, so the node's own row had a later seal than the stored one. It gives way all the same if the stored row's piece is new. But when all of a shard's pieces were new, the largest was only looked into, as old ones are. MEM-40's fix prunes ignored deletes too, which would have made this more common.

**Fix.** That shortcut is not taken while the node's own rows are being visited.

**Cost.** In that case the node reads the ids of one more piece.

**Test.** `RewriteSizeTest.aNodeGivesUpItsPatchedRowOnceThatIsStoredThoughItsLastWriteHasGone` fails without the fix, and seed 48 now passes. It was not run on real processes.
