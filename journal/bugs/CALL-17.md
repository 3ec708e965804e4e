# A retry that got 429 could let a hung-up attempt be saved

**Found by** a model that read the code, while 0.5.0 was being made.

**How it showed.** By reading. Since [CLIENT-13](CLIENT-13.md) a fenced upload is saved in the name of a retry that is under way. If a full queue refused that retry's seal, the planner never heard that it had ended. Its caller, told that nothing had taken effect, could write newer rows, and the first attempt then overwrote them.

**Cause.** A 429 leaves no doubt, so the node fenced nothing.

**Fix.** A request that the planner has noted ends only with the planner's own verdict, or in doubt. The seal of an uploaded write waits for a full queue, for its 10 s. A write that rides in the log is no longer noted.

| also weighed | why not |
| --- | --- |
| Fence after every 429. | Each refusal of an overload would add a log entry. |
| Turn that 429 into a 503 at once. | The node would have the batch built again on the next worker. |

**Test.** `WriteUploadsTest.norForOneThatRidesInTheLog` and `CoordinatorLinkTest.anUploadedWriteWaitsForAFullQueue`. Without the fix the first saved the fenced seal, and the second saw no second attempt. It was not shown on processes.

**Cost.** While the planner is overloaded, an uploaded write keeps its place in its worker for up to 10 s more.
