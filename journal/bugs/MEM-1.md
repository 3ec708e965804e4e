# A rebuild that lacked room stopped all compaction

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Two nodes were 85% full, and three fields got an analyzer with larger indexes. The rebuild stopped at the line, as it should. Two thirds of the rows were then deleted, and nothing was freed. Three minutes later the collection was `rolling`, no problem was listed, and writes got `no_room`.

**Cause.** A collection may have 64 outputs waiting. Indexes that lacked room filled that bound and never left it, so no compaction could start, and only a compaction could make their room.

**Fix.** [Work that lacks room holds nothing](../work-that-lacks-room.md). Such an output counts only against more of its own kind, in `Outstanding`. It counts as demand on its node, and the collection is `blocked`. Meanwhile compactions keep their inputs' index settings, so deleting rows always frees memory. That last rule came after a model that tested this fix had shown deletes being refused without it.

**Test.** `GrowingRewriteTest.itEndsOnceEnoughRowsAreDeleted` printed `DEADLINE: waited 60000 ms for shop to take in its waiting changes` with 128 shards. With 8 it passed, since there were fewer than 64 segments. `meanwhileTheNodesCanBeEmptied` printed `LOCKED_OUT` with only the first part of the fix. `itIsBlockedUntilTheAnalyzerIsSetBackAndMeanwhileBuildsNothing` found `rolling`. `CompactionPolicyTest.anyWasteIsAlsoDueForAReplacementThatLacksRoom` covers the demand.

**The tester's script asked for what cannot be done,** and was replaced. Its rows take six times the bytes under `folded`: 12,000 of them, the fewest that it left, take 86.7 MiB when they are loaded afresh, on nodes of 64. It now ends `blocked`, with a remedy that works. The same script with words that grow 1.86 times still failed on 0.4.0 after 180 s, and settled in 8 s with the fix, at 60%.

**Cost.** While a rewrite is blocked, its nodes compact any waste that they have. Nothing stored has changed.
