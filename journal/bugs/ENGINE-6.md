# ENGINE-6: under steady writes, an engine's hung call was never noticed

**Found by** a model that tested clients and connectors.

**How it showed.** A threaded engine left one load unanswered. While another collection got a seal every three seconds, the engine was never restarted, and the first seal was not served in 130 s.

**Cause.** A call may wait behind loads, so its silence was counted from the last load that was answered. That included loads that were sent after it.

**Fix.** A call's time starts once the loads before it are answered. A later load excuses only the time that it took, and at most the second for each 4 MiB that it is allowed itself.

**Test.** `SupervisedEngineTest.aCallThatHangsIsNoticedWhileLaterLoadsAreAnswered`. Without the fix the call was still open after ten times the engine's patience. `aCallMayWaitBehindEarlierLoadsForAsLongAsTheyAreAnswered` guards the other side.

**Cost.** None.
