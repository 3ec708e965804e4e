# What a publish still got wrong

[The carry-over](carrying-a-publish-over.md) passed its own tests and [the model](a-model-of-every-call.md). A second checker, which a model wrote from the docs alone, then found the faults below on real processes. Most lay where our model allowed two outcomes, or had no filters or cursors.

## Revisions of deleted rows

**A publish that discarded changes lost the revisions of rows deleted before its draft began.** Those are no change since, and a late write brought such a row back. They are now laid on without the trail's entries. That reads the collection's files, and a discarding publish is how a collection with lost files is replaced, so it goes on without them if they are gone. The record `Carried` gained `withoutEntries` for this. Only format 3 has that record, no release has written one, and a record without the field means what it meant before.

**A row with a revision, deleted beside the draft by a line without one, lost it too.** The draft got the delete, and never had the revision.

| option | why not |
| --- | --- |
| Keep the revision of every row that the draft lacks. | Replaying a feed after a bad rebuild would do nothing. |
| Work the deleted rows out again after each carried delete. | Each round reads the collection and the draft, one after another. Beside a stream the publish might never find its gap. |
| **Let the delete take the row's revision along.** | Chosen. The job that works out a patch's outcome has the row at hand. |

Only the last was built. A plain delete now needs that job, but only if some segment has edits or says that it has settled revisions, so other collections pay nothing. A delete by filter may spare the draft's row, so it is followed by one round of the second kind, which also raises the revision of a row that it deleted in both. **Segments of 0.3.0 do not say.** If all of a collection's revisions are in those, and it has had no patch or revision that is still uncompacted, a plain delete beside a draft still loses its row's revision.

## A delete by filter belongs to the rows that it searched

A node searches, and then saves one conditional delete for each match. Three things could come between.

| in between | now |
| --- | --- |
| A publish or rollback. The old edition's ids were deleted from the new one, also in 0.3.0. | A retryable refusal. The write names the change that it searched through. |
| A drop and a create. The node renewed the call's token, and kept its lines. | The same. The write names the collection's id. |
| In a draft, the trail was lifted off. The search had seen the collection's writes on top, which hid matches among the draft's own rows. | A worker finds the matches again. A refusal would never end in a draft that follows, since the trail is back on within a second. |

## Smaller ones

- **A following copy's own position** was overwritten by the collection's later one. The trail now lists the sources that the draft has saved. Comparing positions cannot tell, since both may reach the same one.
- **`rows` and `rows_before`** left out writes that were saved and not yet served. A publish now seeks a moment when the nodes serve all, as it does for its last job: it waits up to 500 ms for a gap, and then holds writes. If the nodes are over a second behind, it leaves the counts out, since a blocked collection must stay replaceable.
- **A draft was stuck for good** if a field was added behind patches that waited for a worker. Their job read the trail's earlier writes, which had meanwhile been folded with ones that had the field. It now takes the trail's newest definition. The simulator's objects now know their fields.
- **A pinned cursor outlived its collection**, if its node missed the drop or heard only of the next collection of that name. A node now asks the coordinators for its cursors' collections by id whenever the directory changes. A page does not wait for that, since it must not need a coordinator.

## A breach of `whole_version` that was not traced

One run of `tidemark chaos` broke that rule on its published collection, and its logs, seed and commit were not kept. From ad9f2f13 until 76688d11 the product carried writes over while chaos's checker still expected them to be dropped. That checker finds 11,329 breaches in a history of 923 publishes that today's passes, so any run between those commits would have failed in this way. That is the likely cause, and is not proved.

Ten later runs of three rounds each had no breach in 8,235 publishes. Eight of them had twelve publishers in place of one.

## What more seeds found

In 23,000 seeds of the model and 12,000 of `simulate`, nine failed.

| seeds | fault | in |
| ---: | --- | --- |
| 1 | A follower that was evicted and came back within a second was still routed to on trust, although it had closed that version. | the planner |
| 4 | An opaque draft's version may end at any of the seals that one carry gives it. The history knew only the last. | the checker |
| 3 | The last searches waited for a draft that the run itself had just discarded. | the checker |
| 1 | A node counted as heard while only a deposed planner heard it. | the checker |

With those mended, 5 of 51,500 further seeds failed, all by the model's fault: it knew no change for a call that its caller had given up, allowed no partly filled copy, and lacked two rare outcomes. Real processes found one more such outcome, and [a key that a backup forgot](backup.md).

Four seeds of `simulate` ended in a `NullPointerException` of the history. In the three that could be replayed, the last searches read the stage of a rollback that had come late, which no user can name. They now leave it out.

One batch of histories from an overloaded machine was not decided in ten minutes, and was lost with its process. The search now gives up after five minutes, and the trial then fails and keeps its logs. A bound of 100,000 states failed right histories that take seconds. One simulated seed in 40,500, number 300950, still ends so: the model tries each prefix of a trail that an opaque draft's swap may have adopted. With those left out that lack the swap's file, it passes in seconds, but that came too late for this release. At c5034a12, seed 7087 of 13,000 was undecided too, and that pruning does not decide it in 100 s. Its trace shows that the reply which the search was stuck on is right.

A pipeline's compaction got a final 400 if its collection's first patch came while it was built. It now gets the 409 that says to build again.
