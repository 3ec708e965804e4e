# A replaced cell that wakes with a break serves old rows at a higher version (open)

**Found by** a model that tested the operator's tools.

**How it showed.** An old cell came back with a doubtful end of its log. Its fence was closed, but its node answered a search that carried the service's version, with old rows at a higher one. The client then got `behind` from the real service.

**Cause.** A fenced cell may serve searches that carry a version, since its versions are below any restore's. A break raises them to the time of day before the fence has opened.

**Open.** No fix has been built, for lack of time. The break cannot simply wait for the fence: a cell's report comes from its planner, which waits for the break. Shutting its nodes out until it is recognised would do, if `forget-cell` can still get through such a node.

**Test.** `RegistrarTest.aReplacedCellThatWakesWithABreakStaysBelowItsSuccessor` is expected to fail.
