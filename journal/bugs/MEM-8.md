# After budgets shrink, segments of a third of a node are never split

**Found by** a model that tested memory, hangs and crashes. [The memory rule](../one-memory-rule.md) had noted the shape.

**How it showed.** Nodes restarted with budgets of which one segment was 35%. It stayed so, and small writes were refused. In another run, four collections on budgets filled to 85% grew to 93%, and all writes got `no_room` while status said `settled`.

**Cause.** A split needs its outputs beside its input, and a node with two such segments has no room for that. The second run was not traced.

**Open.** No fix has been tried.

**Test.** `SmallerBudgetsTest.segmentsOfAThirdOfANodeAreSplitToo`, expected to fail. The second run has no test.
