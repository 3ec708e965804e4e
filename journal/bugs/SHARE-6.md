# SHARE-6: One tenant could use up the room for collections

**Found by** the model that fixed [HEAP-1](HEAP-1.md), as what that fix left. Rank 2.

**How it showed.** In a test of the planner, a token for `mine*` created collections until there was no room. Nobody else could then create one. With different small definitions it took a fifth as many.

**Cause.** The catalog knew no tenants.

**Fix.** A call carries the names that its token covers. The collections and drafts under those names may take fifteen times what stays free, of both rooms. Nothing is recorded: the planner adds a tenant's use up when a room is nearly full.

**Cost.** A token for only some collections can fill 15/16 of what others leave. A token for all has no share, and neither has a call through a node of the last release.

**Test.** `HeapSharesTest.aTenantLeavesRoomForOthersCollectionsAndDefinitions`, which failed before.
