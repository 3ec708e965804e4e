# At the upgrade, an old claim made a bare mount point the cluster's store

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** A worker of 0.4.0 had once started before the volume was mounted, and the volume was late again at the upgrade. The mount point was marked, and 600 acknowledged rows vanished under the mount.

**Cause.** The fix of [STORE-1](STORE-1.md) took a claim for proof of an unmarked cluster's store, and 0.4.0 left its claim wherever it started.

**Fix.** The place must have one of the files that the catalog uses. A cluster that uses none can still mark a mount point, as [a new one can](../recorded-identity.md#what-it-does-not-cover).

**Test.** `StoreClaimTest.aClusterOfAnEarlierReleaseMarksOnlyTheStoreThatHasItsFiles`, whose mount point has such a claim.

**Cost.** None.
