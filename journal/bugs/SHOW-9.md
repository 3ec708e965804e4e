# SHOW-9: a sick worker whose jobs others finished was not listed

**Found by** the model that fixed [SHOW-5](SHOW-5.md), as what that fix left.

**How it showed.** One of two workers failed every large job, as with a full disk. The other then did each, so no collection was held up and status listed nothing. All compactions would have stopped with that other worker.

**Cause.** Failures were counted for a piece of work, and forgotten when any worker did it.

**Fix.** When one worker finishes what another last failed, `PassedOn` counts that against the other. Three over 10 s are a warning that names it, with its last error. The count ends when it finishes a job as large as one that it failed, since a full disk still takes small ones. Work that every worker fails is nobody's fault, and is `jobs_failing`.

**Test.** `JobsTest.aWorkerWhoseLargeJobsOthersFinishIsAProblemUntilItFinishesOne`. Without the count: `Expected size: 1 but was: 0`.

**Cost.** A new leader counts afresh. The warning goes a minute after the worker's last failure, and is back with its next.
