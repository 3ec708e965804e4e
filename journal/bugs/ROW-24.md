# ROW-24: a publish dropped a row that was made again after its revision had expired

**Found by** a model that tested the fixes to patches, revisions and engines.

**How it showed.** A draft was open. A row was deleted at revision 10, and compacted. Over a day later it was made again at revision 1, which the collection took and served. The publish got 200, and the row was gone. That went for a copy, a following copy with other fields, and an empty draft.

**Cause.** A deleted row's day starts when a compaction finds it deleted. A trail has the collection's writes but not its compactions, so there the revision counted for ever, and the write looked like one that the collection had ignored. A copy took lines as they were, and judged them by the dates of its own compactions.

**Fix.** `Effects` keeps, beside an id's history, the epoch through which its revision counts whatever the compactions did. A later write that it would stop, and that could have changed a row, fails the job, and the publish gets 409 with the row's id. A copy that is over half a day old takes edits by their outcome, as other drafts do. [The design](../expiry-beside-a-draft.md) has the options.

Reading for the same mistake found two more, in which the age at the publish stood in for the age at the write:

- A revision whose day was over by the publish was not laid on an empty draft, although a row that was written again in time had kept it for good.
- A delete by filter gave the draft a dated revision without its date, so the draft ignored a later write that the collection took.

**Tests.** `ExpiryBesideDraftsTest`, and `SinceForkEditTest.anOldCopyTakesAnEditsOutcome`. The first's `aRowThatWasMadeAgainAfterItsRevisionMayHaveExpiredIsNotDropped` takes the place of the test that was expected to fail, which asked for the row and allowed no refusal. Without the fix it raised nothing, 15 of 150 seeds gave a copy other rows than its collection, and the cases of the two other mistakes found a stale row and none.

**Cost.** Such a publish is refused even if the collection did ignore the write, and a following draft stops there. A draft that is under half a day old is refused only if it follows, and a row was deleted again just as its old revision ran out. A delete without a revision has no time, so it counts from the id's last write with one. An old copy needs a job for each run of edits. The trail has one more field, in log format 4.
