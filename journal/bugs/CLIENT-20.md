# A client followed its addresses to an unrelated cluster

**Found by** a model that tested the fixes of the calls, as a lead.

**How it showed.** A client with one address took the name in any 421 for its cluster's successor, and went on writing there. It was read from the code.

**Cause.** To go on after a restore, clients follow most of their addresses, and [could not tell](../a-client-names-its-cluster.md) a restore from a reused address.

**Fix.** A restore records the first cluster that its rows came from, and nodes end their name with it. A 421 names its cluster only to a request of the same descent, so clients have no other to follow. The clients did not change.

**Test.** `ClusterNameTest`, whose first case had asserted that a stranger is told the name. Without the fix, `[a name to follow]` was in the 421.

**Cost.** A client does not follow a cluster that was filled again by import, and must be made anew. A copy that was restored for a test is still followed if it takes over most of a client's addresses, and no other answers. The same commands and addresses make a real restore, which clients must follow, so only the operator can tell the two apart.
