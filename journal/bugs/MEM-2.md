# A `compact` that lacked room kept deleted rows for good

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A collection on full nodes got a larger analyzer and a `compact`. Status advised deleting rows. With all of them deleted, it still had 0 rows in 7 MiB.

**Cause.** An ordered compaction that lacks room waits, so that shards move for it. Its inputs stayed taken meanwhile, and its outputs still had the deleted rows.

**Fix.** [It is built again](../work-that-lacks-room.md) when its inputs have more hidden rows than it dropped, or when its indexes' settings are no longer wanted.

**Test.** `GrowingRewriteTest.theDeletedRowsOfASmallCollectionAreFreed` printed `DEADLINE: waited 60000 ms for shop to take in its waiting changes`. `CompactionPolicyTest.aSplitThatLackedRoomDropsDeletedRowsAtItsNextTry` covers a split.

**Cost.** A blocked segment may be rewritten in vain up to 32 times, since nodes report waste in steps of a thirty-second. Nothing stored has changed.
