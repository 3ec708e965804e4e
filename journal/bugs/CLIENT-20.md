# A client followed its addresses to an unrelated cluster

**Found by** a model that tested the fixes of the calls, as a lead.

**How it showed.** A client with one address took the name in any 421 for its cluster's successor, and went on writing there. It was read from the code.

**Cause.** To go on after a restore, clients follow most of their addresses, and [could not tell](../a-client-names-its-cluster.md) a restore from a reused address.

**Fix.** A restore records the first cluster that its rows came from, and nodes end their name with it. A 421 names its cluster only to a request of the same descent, so clients have no other to follow. The clients did not change.

**Test.** `ClusterNameTest`, whose first case had asserted that a stranger is told the name. Without the fix, `[a name to follow]` was in the 421.

**A second fix.** A copy that was restored for a trial was still followed, if it took over most of a client's addresses. We had argued that only the operator can tell it from a real restore. But the restore sees that its source still answers. Such a copy now begins a descent of its own, so only its own clients follow it and its heirs. `BackupTest.clientsMayFollowARestoreButNotACopyOfAClusterThatRuns` shows it.

**Cost.** A client must be made anew for a cluster that was filled again by import, or restored while the old one ran. One that was restored while the old one was stopped is its successor, and is followed as the manual says.
