# LOAD-4: a settled collection was said to have a failing job

**Found by** a model that tested 367849ef, once.

**How it showed.** Status said that a job had failed eight times with "segment 5 is not in current", while the collection was `settled`.

**Cause.** The planner counts failures by the kind of job and its largest input, and quotes only the last. That message means that another change had replaced the input, so the work was over. But a count ended only with a success on that input, or after a minute. For that minute health showed `jobs_failing`, and said that the job was being retried.

We do not know what the seven earlier failures were, since no log was kept. By the code, a job whose input has left current is never started.

**Fix.** Failures are forgotten once the collection no longer has their segment.

**Cost.** None.

**Test.** `JobsTest.itIsNoneOnceAnotherChangeHasReplacedItsInput` fails without the fix, with that very status.
