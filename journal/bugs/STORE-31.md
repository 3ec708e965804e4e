# STORE-31: a node that restarted while the store was down was never ready

**Found by** a model that read public reports about S3 and Kubernetes, on real processes.

**How it showed.** The node loaded its copies from its own disk, was in sync and answered searches. Its `/readyz` failed until the store came back, so a load balancer passed it over, and a rolling restart stopped at it.

**Cause.** A node had to reach the store once. That keeps a rollout with a wrong bucket or key from replacing every node, but an outage looks the same from one node.

**Fix.** A node that has caught up, holds rows and has not reached the store asks up to five others whether they can. If none does, it is ready, with a warning. These options were reasoned, and the last was built:

| option | flaw |
| --- | --- |
| Ready whenever its copies are loaded | A wrong key rolls through every node that keeps its disk, and then nothing new can be loaded. |
| Tell an outage by the kind of error | A mistyped endpoint refuses connections as an outage does, and a broken policy gives all nodes 403. |
| Remember on disk that this `--store` has worked | The keys are not part of it. |
| Ask the other nodes | A node that alone is cut off from the store stays unready, though it serves what it has. |

It asks only once. Otherwise the first node to see the outage end would make the restarted ones unready.

**Test.** `StoreOutageTest` restarts a node with a mistyped store, and then with the right one unmounted.

**Cost.** A cluster's only node is ready with a wrong `--store` if its disk has its copies. A node that holds no rows still waits for the store.
