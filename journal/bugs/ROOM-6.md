# ROOM-6: A whole restore is accepted by nodes that cannot hold it

**Found by** a model that read which records ask for room. It was shown on the planner with fake nodes, and not on a real cluster.

**How it showed.** A catalog with 50 MB of rows was restored onto a node of 30 MB. Nothing refused it, and the collection stayed blocked.

**Cause.** A whole restore replaces the catalog without asking the planner, so its copies are first weighed afterwards. A restore of one collection is weighed before.

**Still open.** A check must run before the record is proposed, since older coordinators have to agree on whether it applies. It must also let through a cluster that its nodes have yet to join. A wrong refusal would stop a recovery, whereas this loses nothing.

**Test.** `UnweighedTest.oneThatDoesNotFitIsRefused` is expected to fail.
