# ROOM-6: A whole restore is accepted by nodes that cannot hold it

**Found by** a model that read which records ask for room. It was shown on the planner with fake nodes, and not on a real cluster.

**How it showed.** A catalog with 50 MB of rows was restored onto a node of 30 MB. Nothing refused it, and the collection stayed blocked.

**Cause.** A whole restore replaces the catalog without asking the planner, so its copies are first weighed afterwards. A restore of one collection is weighed before.

**Fix.** Before it changes anything, a restore from a backup or from the archive compares the budgets of the nodes that have joined with one copy of each `memory` collection and of the largest sleeper. It is refused if they fall short, with both figures. The replay does not ask, since older coordinators have to agree on it.

**Cost.** A restore that is begun while too few nodes have joined must be run again.

**Test.** `UnweighedTest.oneThatDoesNotFitIsRefused`, which was expected to fail. It calls the check, and no command was tried on too small a cluster.

**What is left.** A wrong refusal would stop a recovery, so this is a lower bound. A cluster that no node has joined, or whose shards do not pack, is let through. It is then in the state of one whose capacity has shrunk.
