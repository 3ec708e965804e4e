# A rebuild keeps the rows' revisions

## The problem

The reference says that a row keeps its revision for as long as it exists. A draft that began empty broke that every night ([ROW-43](bugs/ROW-43.md)): a file seldom has the feed's revisions, so the first replay after a publish brought old prices back.

## The rule

Before the collection's later writes are carried over, one job lays the revisions from the draft's start on the draft's own rows. It is the job that already laid the deleted rows' revisions. For each id, the draft ends with the higher revision, and the side that has it decides the row.

- **No revision is not a low one.** The draft's row stays and takes the collection's revision, just as a plain line leaves a row's revision alone.
- **A tie goes to the draft.** As a write it would be ignored. But a rebuild with a new field has the same revisions as the collection, and would change nothing. A row that one night's file dropped by mistake could not come back the next.
- **A row that the draft lacks** is deleted by the publish, and keeps its revision for a day like any deleted row. Otherwise a replay would bring back what the file removed.
- **A deleted row's revision counts if it did when the draft began.** Earlier releases passed on expired ones too, night after night.

## How a row takes a revision

| option | why |
| --- | --- |
| Write the draft's row again, with a settled mark. | Where a feed has touched every row, that builds every index twice and needs room for the draft twice. |
| Put the collection's revisions *beneath* the draft's rows when it begins. | The draft's writes with a lower revision would be ignored, but nothing would stand in their place. Ties would lose, and discarding would have to be chosen at the start. |
| A new kind of object with ids and revisions. | A new format, and a new reader in every merge. |
| **A patch of no field, with the revision.** | Chosen. It is a column patch, so it goes into a patch segment, moves no row, and any release reads it. |

The job walks only the segments that have marks, reads no value but those of rows that win, and asks the draft's id filters about 4,096 ids at a time. It used to hold every deleted row in a list, and to fetch all the collection's rows. If the catalog shows that no segment has a revision, there is now no job at all.

## What it costs

One run each, on a busy machine, with a million short rows in four shards, one node and one worker:

| the collection's rows | the publish | bytes after it | a replay of 10,000 old prices |
| --- | --- | --- | --- |
| no revisions | 0.09 s | 43.8 MB | |
| each has one | 12.9 s | 52.8 MB | all ignored |

It is one job, and its time was not profiled. At that rate, `tidemark publish` needs a longer `--timeout` than its minute from about 4 million revisions on, and `import --replace` than its five minutes from about 20 million. A job for each shard would be the next step.

## What went wrong on the way

- **The check against a cut file would have passed.** No node counts a sleeping draft, so its segments' rows stand in, and a deleted row's revision counts as a row there. A draft with one row of 200 would have had 199 more. The share is now taken from the rows beneath what was laid on, once those are rewritten. Patch segments no longer count as rows on either side.
- **`discard_changes` would have dropped all revisions in silence.** It does without them when their job fails for good, which used to mean lost files. Now a winning row can fail to fit the draft's fields, and that gets 409 with the row's name.

## Limits

- Below feature level 3 only deleted rows' revisions are laid on, as before, since release 0.6.0 may lead and has no `discard_revisions`. Raising the level [takes those off again](bugs/ROW-46.md).
- A later patch of a row that the draft lacks [leaves its revision](bugs/ROW-45.md) only if it is carried over at feature level 3.
