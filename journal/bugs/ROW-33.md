# ROW-33: a publish lost the revision of a row that one batch deleted and wrote again

**Found by** a model that checked recorded histories of drafts.

**How it showed.** A row had revision 10, and an empty draft began. One body then deleted the row and wrote it again, both without a revision. After the publish, a write at revision 5 overwrote it. With the two lines in two bodies it did not.

**Cause.** Of an id's plain lines, a seal keeps only the last. So the trail never had the delete, which is what takes a revision along to the draft.

**Fix.** While a draft's trail may have revisions, the build rules say `keeps_deletes`, and a seal marks the row as `REWRITTEN`, which stands for the delete and then the row. A worker's rules may be older than the draft. So it says when it has dropped such a delete, and the catalog then has it build again.

The first fix kept both lines as steps, which caused [ROW-38](ROW-38.md). Marking every such row would have been simpler, but collections without drafts or revisions would then have edits to settle.

**Tests.** `RewrittenRowsTest.itTakesItsRevisionToTheDraft`, which without the fix found the row of revision 5. `RebuildTest.aRowThatOneBatchDeletesAndWritesAgainKeepsItsRevision` has a worker with old rules.

**Cost.** A worker builds the first such write twice. A pipeline cannot be told to build again: see [ROW-41](ROW-41.md).
