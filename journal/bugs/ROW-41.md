# ROW-41: a pipeline's batch from before a draft lost a revision at the publish

**Found by** a model that tested the clients and connectors. The fix of [ROW-33](ROW-33.md) had left it as a cost.

**How it showed.** A row had revision 5. `segment build` made a batch that deleted it and wrote it again, an empty draft began, and the batch was submitted. After the publish a write at revision 3 overwrote the row.

**Cause.** The batch was built by rules that did not yet ask for its delete. A worker is then told to build again, but a pipeline cannot be.

**Fix.** `SegmentPipeline`, and with it `segment build`, always keeps such a delete.

**Test.** `RebuildTest.soDoesOneOfAPipelinesBatchThatWasBuiltBeforeTheDraftBegan`. Without the fix it found the stale price, `{"a"=0L}`.

**Cost.** A pipeline's seal that deletes an id and writes it again has format 5, and that row takes the room of one with a revision until it is compacted.
