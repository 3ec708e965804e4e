# ENGINE-8: loads that ran side by side hid an engine's hung call

**Found by** a model that tested the fix of [ENGINE-6](ENGINE-6.md), which had left it.

**How it showed.** A threaded engine left one load unanswered. Every two seconds another collection got a seal of 32 segments, which it loaded at once in under half a second. It was idle most of the time, and was never restarted.

**Cause.** Each later load excused the hung call for the time that it took. Thirty-two that took the same 0.3 s excused ten seconds.

**Fix.** A load excuses only the time since the last one was answered, so no moment counts twice. An engine that really loads without a pause is still excused for as long as that lasts.

**Test.** `SupervisedEngineTest.loadsThatRunSideBySideDoNotEachExcuseACallThatHangs`. Without the fix the call was still open after 20 s, with a patience of 3 s.

**Cost.** None.
