# SHOW-2: every write failed, and no problem was listed

**Found by** a model that checked 0.4.0 independently, by looking at status and the console under faults.

**How it showed.** With the worker cut off from the nodes, status said "No problems". The console's "Refusing writes" also said 0 while a dead worker or the store refused them.

**Cause.** Only refusals that the planner made were counted.

**Fix.** Each node [counts what it answers](../counting-failed-writes.md). `writes_failing` is in status, the console, the metrics and a new alert.

**Test.** "writes that fail because no node can reach the worker are shown" in the console's `unknown.test.js`. Against 0.4.0: `Timeout 30000ms exceeded`, waiting for `writes to shop are failing`. Also `WriteOutcomesTest`, `WriteProblemsTest`, and a case in `alerts.test.yaml`. With nodes reporting nothing, all six cases of the first failed. With the leader ignoring their reports, `aCollectionHasOneProblemWithTheWorstThatAnyNodeSaw` did.

**Cost.** The health report has a new field, in wire protocol 4. Each write is added to a set and removed from it. The API has two more kinds of problem.
