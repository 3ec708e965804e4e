# What earlier releases left did not go on working

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

## Writes behind a blocked rollback

**How it showed.** 0.3.0 saved writes behind a publish or rollback whose files were lost. The next rollback dropped them, and the checkpoint that it left could never be served.

**Cause.** A rollback replaces all that waits. Later releases save no write there, so nothing looked for one.

**Fix.** The rollback's stage takes those writes on top of the checkpoint, converted by a worker if they were built for other shards or fields, and is published. Their conditions are judged on the checkpoint's rows, since nobody served the others. If they do not fit, or a file of theirs is lost, the rollback gets 409 and names the ways out.

**Test.** `StrandedWritesTest`. It takes the place of a test that was expected to fail, which replayed a rollback's record with no planner. Without the fix both cases found only the checkpoint's segment.

**Cost.** Such a rollback loads all its checkpoint as a stage. Sources go back to the checkpoint's positions.

## A pipeline on a newer text field

**How it showed.** 0.3.0's pipeline got 409 and "build again", however often it did, for a text field that a later release made.

**Cause.** It knows only the first revision of an analyzer.

**Fix.** The worker that verifies a seal or compaction builds such an index again, with the wanted revision. Taking the old index and rolling it over later was weighed: it would have let a settled collection answer by other terms for a moment.

**Test.** `ExternalChangeTest.anIndexOfAnEarlierRevisionIsBuiltAgain`, in place of one that asked the catalog to take the old index. Without the fix the worker submitted the first revision.

**Cost.** That index is built twice. A swap to an earlier revision still gets 409, and loses nothing: the cluster builds the wanted one itself.

## Drafts that 0.4.0 began

Their log must replay as it did, so they kept [ROW-16](ROW-16.md), [ROW-19](ROW-19.md) and [ROW-22](ROW-22.md). The first planner of this release now lifts off all that was carried, and logs that the draft goes on by the new rules. A copy that follows has nothing to lift. If its trail has edits it is copied again, or, if it has writes of its own, marked for a 409 where it may have judged one otherwise. `OlderDrafts` has the rules.

**Test.** `OlderDraftsTest`. Without the fix 6 of its 7 cases failed, one with 41 jobs where it wants 2. Four drafts that the released 0.4.0 began, one of each kind, were published with the right rows and revision after an upgrade. Neither fix for 0.3.0 was tried on that release's own programs.

**Cost.** One more record in log format 4. 0.4.0 did not note when a draft began, so the newest file of its start stands for that, which makes the draft of an idle collection seem older than it is.
