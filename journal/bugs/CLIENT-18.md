# A stranger's 403 made a client leave its own cluster

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** One of a client's two addresses passed to a cluster that refused its `Host`. The client took the name in that 403, and 30 of 30 writes then failed.

**Cause.** A node checked the `Host` before the cluster, and clients adopt the name in any reply but a 421.

**Fix.** The cluster is checked first. Any other reply has the name only if its request was read whole and named no stranger.

**Test.** `ClusterNameTest.noOtherRefusalOfAStrangerHasANameToAdopt`. Without the fix, a stranger's 400 had the name.

**Cost.** None.
