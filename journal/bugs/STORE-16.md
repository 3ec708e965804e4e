# A cluster of 0.4.0 came back into a store that a restore had taken over

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** Its backup was restored into its own store, as the manual allows. It then started again, upgraded, and a drop there deleted one of the two files that the restored cluster needed. All rows were still served.

**Cause.** A restore shuts a cluster out by deleting its mark, and this one had none. It found its files, and marked the store.

**Fix.** A cluster that has had a collection, and has no mark, refuses a store that has another's claim or mark and not its own claim. The first fix asked that only while the catalog used a file, so the drop itself let the worker in, and the file still went. That looked like the restored cluster's own sweep, until a run in which the old cluster stayed off kept the file.

Nothing that we write can shut out a program that is already released, and 0.4.0 recorded no addresses. So a restore into a store that has its backup's files, and no record of that cluster, is now refused unless the operator vouches that it is stopped for good ([CELL-8](CELL-8.md)).

**Test.** `BackupTest.norFromOneOfAnEarlierReleaseWhichLeftOnlyItsFiles`, and `StoreClaimTest.aClusterOfAnEarlierReleaseDoesNotMarkAStoreThatAnotherHasTakenOver`. With the first fix alone, its case of a dropped collection printed "Expecting code to raise a throwable".

**Cost.** A new cluster on another's store, which is given a collection before its first worker has run, also refuses that store. Its warning says how to go on.
