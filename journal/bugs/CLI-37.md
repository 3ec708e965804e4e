# CLI-37: an import of sparse rows stalled on a node that was a quarter full

**Found by** a model that ran the same imports on 0.5.0 and after [CLI-35](CLI-35.md), on real processes.

**How it showed.** A file had 30,000 rows of text, of which nine in ten lacked an optional key. They take 66 MB, and went into an empty collection on a node of 96 MiB. 0.5.0 saved them all. Now the import saved 11,554, and got `no_room` until its time was up.

**Cause.** Such rows now go as upserts. A node keeps room for each twice, and twice for the largest row that it could meet. A batch of 4 MiB, which takes 20 MB as whole rows, thus needed about 85 MB, which no compaction could free.

**Fix.** A batch with upserts ends at an eighth of the usual length. An input that fits one usual batch stays one, since its user may rely on that being atomic. The file then loads whole, for 28 CPU-seconds of the node against 0.5.0's 6, in one run each on a very busy machine.

Since every plain import sends upserts, that is not enough: 9,000 short rows never fitted beside long ones, on a node that was 40% full. So `SplittingSink` cancels a batch that has lacked room for 5 s, and saves it in smaller parts.

**Test.** `BatchesTest.upsertsGoInSmallerBatchesUnlessOneCanHoldThemAll` and `SplittingSinkTest`.

**What is left.** Batches of `--upsert` are not split. Beside much longer rows, they may need a smaller `--batch-rows`, as the refusal says.
