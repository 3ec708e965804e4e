# STAY-1: every node was ready while a shard had one copy

**Found by** a model that read public reports about Kubernetes, on real processes.

**How it showed.** A node was away for longer than `--replace-after-ms`, and came back on an empty disk. It was soon ready, so a disruption budget let the next node go, which had a shard's only copy.

**Cause.** A node waited only for the copies that it was told to hold. Its former copy could still be loading on a third node, which had been ready all along.

**Fix.** The planner tells a starting node when it may be ready (`Readiness`). These options were reasoned, and the last was built:

| option | flaw |
| --- | --- |
| A node is unready while it loads a missing copy | A load balancer would withdraw the survivors of a failure. |
| A node waits for the collections in which it is placed | After a failover, a lost node is dropped from the placement before its replacement is ready. |
| Every starting node waits until no copy is missing | One slow node would keep a whole restarted cluster unready. Among many collections, some follower is always behind. |
| The last node to catch up waits for the missing copies that are loading at that moment | It serves for that long without being behind the load balancer. |

**Test.** `ReadinessTest.onceAllAreReadyACopyThatWasMadeAgainIsWhole`. Without the rule it fails when a failover comes between, and passes when none does, since a returning node now keeps its place. The first reproduction no longer shows the fault either way, since its replacement now loads in time.

**Cost.** A copy that lacks room or cannot be loaded is not waited for, so only `safe_to_stop` shows that one.
