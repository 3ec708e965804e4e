# RESTORE-15: a node that restarted before the restore answered a final 404

**Found by** a model that tested restores, as a lead.

**How it showed.** The coordinators had started on empty directories, and one node restarted. Its searches were told that there was no such collection, while the other node still served it.

**Cause.** The node joined the new, empty cluster.

**Fix.** While coordinators have never had a collection, and another cluster's processes call them, searches get a retryable 503 that says why. Creating a collection is still allowed, and ends that.

**Cost.** None.

**Test.** `LostDisksTest`.

**A second fix.** If every process had restarted, nobody called the coordinators, and they answered 404. So did calls other than searches. But the store knows: it has another cluster's claim and archive. `FormerTenant` looks for those, and `AwaitedRestore` turns the 404 of any call about a collection into a 503. `LostDisksTest.noSearchGetsAFinal404ThoughEveryProcessHasRestarted` was expected to fail.

**Its cost.** Each empty coordinator lists the claims once, and a new cluster gives 503 in place of 404 until its store has answered. One that is begun on an old cluster's store gives 503 until it has a collection, or the old claim is deleted. It needs feature level 2, which a new cluster has.

**A regression.** A model that tested this fix found that a refused write kept its node from ever creating that collection. The node's fence of the write got the 503 too. Fences are now answered as before, and `LostDisksTest` creates a name after a refused write to it.

**Listings.** A model that tested restores found that such coordinators still listed no collections, with 200. They now refuse the lists of collections and of usage as they refuse a search. `LostDisksTest` checks that.
