# STATUS-3: Status still overstated a wake's waits, and missed a blocked compaction

**Found by** a model that tested the fixes of [STATUS-1](STATUS-1.md) and [STATUS-2](STATUS-2.md).

**How it showed.** A wake of one second listed `pin` waits of 17 to 20 s. With no worker, an ordered compaction left its collection `rolling` if all the rows were in the tail.

**Cause.** The wait for a route was timed from the last promotion. Only segments were looked at for an order.

**Fix.** That wait is no older than the node's present part in the collection. Tail entries from before an order count as waiting for a job.

**Cost.** The wait starts again when the node's copies change.

**Tests.** `StatusWaitsTest.aWakeHasNotWaitedWhileItsCollectionSlept` and `anOrderedCompactionOfATailIsBlockedToo`, which both failed before.
