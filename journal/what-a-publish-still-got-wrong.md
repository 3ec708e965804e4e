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

Only the last was built. A plain delete now needs that job, unless the collection is known to have no revisions, so other collections pay nothing. A delete by filter may spare the draft's row, so it is followed by one round of the second kind, which also raises the revision of a row that it deleted in both.

That first left three holes, each a special case of the rule:

- **A segment said that it had settled revisions,** so those of 0.3.0 passed for having none. It now says that it has none, and silence means that it may. The price is that job for deletes during the first rebuild after the upgrade. Asking the user to compact first was no fix, and a 409 would have refused every such rebuild beside a delete.
- **A copy was taken to have every revision.** One that has deleted a row ignores the collection's later patch of it, and that patch's revision.
- **A fold of the trail kept only an id's last plain write,** and so dropped a delete with the revision that it takes along. It now keeps every step if there may be revisions, as it always did for edits.

The trail keeps the answer as it grows. Looking through all its pieces for each delete had been work on the promoting thread that grew with the collection.

The model used to allow a publish with or without these revisions. It now requires them. It still allows both where the id was a row of the draft for part of the time, since it then matters when a publish was first tried.

## A copy that is not filled yet

A copy for other shards arrives one old shard at a time, and even one for the same shards begins with an empty version. Searches, the status's `rows` and a pipeline's list of pieces were answered from those. The manual warned of it and both checkers allowed it, but promise 2 does not.

| option | why not |
| --- | --- |
| Let all the shards enter one version. | The first, empty version would still answer. Nothing could be loaded or compacted until the last shard was converted. |
| Offer routes without copies. | Searches would be refused at once, as if a node were down. |
| **Keep in the catalog where the filling ends, and let a route say whether it is past that.** | Chosen. A search waits as it does for `min_change`. |

The mark is in backups, so a restore resumes the filling and stays closed. A publish already waited for it. No call makes a checkpoint or a draft of a draft. A copy of 0.3.0 has no mark, and takes its newest own write as one.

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

One batch of histories from an overloaded machine was not decided in ten minutes, and was lost with its process. The search now gives up after five minutes, and the trial then fails and keeps its logs. A bound of 100,000 states failed right histories that take seconds. Two simulated seeds, 300950 and 7087, ended so. The first tried each prefix of a trail that an opaque draft's swap may have adopted, and those that lack the swap's file are now left out. The second had put a checkpoint on the wrong side of a compaction, and tried every order of a draft's later writes before it went back. The search now first asks whether the rest has an order without the drafts that are never published. That can only rule states out, and both seeds take seconds. At 665a7c79, 14,000 simulated seeds and 96 on real processes had no failure, and none was undecided.

A pipeline's compaction got a final 400 if its collection's first patch came while it was built. It now gets the 409 that says to build again.
