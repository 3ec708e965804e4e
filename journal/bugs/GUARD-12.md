# A monitor token still read a row, once a job had failed for ten seconds

**Found by** the model that ran all the testers' scripts before the release.

**How it showed.** The script of [GUARD-5](GUARD-5.md) failed once on a busy machine, and passed at a second try. It looks for `7946` anywhere in a reply, and `lag_ms` passes that number, so the failure was first put down to chance. A probe that asked without a pause and named the matching fields found both: `lag_ms`, and the row's id and value in a problem of the kind `jobs_failing`. That appears after 10 s, and the script looks for 8.

**Cause.** GUARD-5's fix marked one message as quoting a row. Three more repeat the words with which a job failed: a job that keeps failing, a sick worker's warning, and the wait for a compaction.

**Fix.** A job's words are marked where the planner takes them, so each message that repeats them has the mark. So are an own engine's words about a load, and a job's in a publish's `backlog`, which a node repeats in status. A model that tested this fix pointed that one out. Marking only the exceptions that are known to quote a row would have kept "No space left on device" for a monitor, and missed any library's message that quotes its input.

**Test.** `DraftJobsTest.statusMarksAJobsWordsWhereverItRepeatsThem` found "row ann" unmarked without the fix, as did the case after it. `SecurityTest` checks the cut. On processes, 3,149 replies in 12 s had no row.

**Cost.** A `monitor` token sees that a job fails, and on which worker, but not why.
