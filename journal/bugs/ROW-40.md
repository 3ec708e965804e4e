# ROW-40: beside a stream of deletes by filter, a draft was never published

**Open** only if a job takes over 10 s to scan the filter's columns, which we estimate at over 300 million rows, and otherwise fixed. **Found by** the model that fixed [ROW-30](ROW-30.md), as a lead.

**How it showed.** The collection got a delete by filter every second. A draft of 3 million rows was published after 50 s. One of 8 million was not in 150 s, nor in the 90 s after the deletes had stopped. Nothing was lost. Each is one run, on a busy machine.

**Cause.** A delete by filter runs again on the draft, by a job that reads all its rows. Once a publish had begun, each later delete got a job of its own, and those run one at a time. So deletes that came faster than one job took left it ever further behind. We had guessed only at the job's length.

**Fix.** While such a job waits, the trail is not carried past another delete by filter, so all that come meanwhile share the next job. A publish may hold writers back in that time, and goes by the last such job's length, not by that of a quick one for patches. It holds nobody for a job that is known to take over 10 s.

With the fix, a draft of a million rows was published in 9 s beside up to five deletes a second, of which the slowest took 5.1 s. The draft of 8 million was not published in 31 s, in which the slowest took 8.9 s, and was published 21 s after they stopped.

| cure | verdict |
| --- | --- |
| Join the waiting seals into one job. | Not built. Other writes between them are converted at once, and would part them. |
| **Gather them on the trail.** | Chosen. It is what the first job of a publish does already. |
| Refuse deletes by filter until the publish is saved. | Tried, as a hold of up to a minute. The draft whose job takes 12 s was published, and a delete waited 23.8 s. That breaks the promise that writers wait for at most 10 s. |
| Fetch only the ids and the filter's fields. | Built with [ROW-30](ROW-30.md), and kept. It spares the store and the disk, but each row is still tested. It was not timed. |
| Have the nodes search the draft for the filter. | Not built, since a worker can [do the same](#a-job-that-costs-by-its-matches). The draft's nodes would have to serve each step of the trail, and keep the deleted rows' revisions. |

**Tests.** `FilterStreamTest` has five deletes a second, and jobs of 0.6 to 12 s. Without the fix none of its five drafts was published. Trying the longer hold showed that these tests timed only the deletes that were saved, and so missed any that a publish held and then refused. They now time both.

**Cost.** In a following draft, writes behind a delete by filter show up to one such job later.

## A job that costs by its matches

The last job must run while writers wait, and one that takes over 10 s cannot. No order of jobs avoids that: a delete that is acknowledged within one job of the publish cannot have run on the draft. That job put every row of the draft together and tested it against each waiting filter, at over a microsecond a row.

**Fix.** The worker now asks the stored columns which rows may pass, as a search does, and puts together only those ids (`FilterCandidates`). An id with lines that are yet to be carried out is always one of them, since its row is in no column. The candidates are still judged as before, so the columns only rule rows out.

On real processes, a draft of 20 million rows beside five deletes a second was published in 1.4 s, with every delete kept. The slowest delete took 2.7 s. With 367849ef that publish still got 503 after 72 s. Each is one run, on a busy machine.

**Tests.** `FilterCandidatesTest` counts the rows that a replay reads, and fails without the fix. It also compares the outputs of 30 seeded drafts with those of a job that tests every row. Ten of those fail if ids with lines are left out.

**Cost.** A filter that takes most rows of a draft looks each of them up a second time. That was not timed.

**What is left.** A job still checks the files of the ids and columns that it has read. At the pace of that run it would take 10 s at about 300 million rows, which nobody has tried. Filters that take millions of the draft's rows in every job would do so too. `FilterStreamTest.itIsPublishedWithoutThatPause` has such a job, and is still expected to fail.
