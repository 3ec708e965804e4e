# RESTORE-15: a node that restarted before the restore answered a final 404

**Found by** a model that tested restores, as a lead.

**How it showed.** The coordinators had started on empty directories, and one node restarted. Its searches were told that there was no such collection, while the other node still served it.

**Cause.** The node joined the new, empty cluster.

**Fix.** While coordinators have never had a collection, and another cluster's processes call them, searches get a retryable 503 that says why. Creating a collection is still allowed, and ends that.

**Cost.** None.

**Test.** `LostDisksTest`.

**What is open.** If every node and worker has restarted, the coordinators cannot tell their cluster from a new one, and answer 404. So do calls other than searches, unless they name their cluster as the clients do. `LostDisksTest.noSearchGetsAFinal404ThoughEveryProcessHasRestarted` is expected to fail.
