# ROW-3: a row that was written again lost its revision a day after an earlier delete

**Found by** a model that tested rows, drafts and searches, and by one that checked recorded histories.

**How it showed.** A row with revision 10 was deleted, compacted, and written again without a revision. A day after that compaction, a write with revision 5 overwrote it. If the row had been deleted again an hour before, the write brought it back.

**Cause.** A compaction dates a deleted row's revision. Only a write with a revision removed that date, so it stayed on the live row, and stood for any later delete too.

**Fix.** Any write that takes effect removes the date, and a date that 0.4.0 left on a live row is ignored. That alone would let the compaction that drops an old delete change an answer, so a revision is now [forgotten in two steps](../forgetting-a-revision.md). `LastRevision` has all the rules.

**Test.** `LastRevisionTest`. Without the fix, `aRowThatIsWrittenAgainKeepsItsRevision` found `a {'rev':2}`, `eachDeleteStartsTheDayAgain` found a deleted row, and 14 of the 60 seeds of `revisionsExpireOnlyAsTheManualAllows` gave an answer that the manual does not allow. `aRevisionOutlivesItsRowForADayAndThenGoes` came from `EditsTest`, and now waits four days for the delete to go.

**Cost.** A deleted row with a revision takes its few bytes for four days and two compactions, where it took two days and one. An object that has an expiring revision has format 5.
