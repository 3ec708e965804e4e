# A cluster of 0.4.0 came back into a store that a restore had taken over

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** Its backup was restored into its own store, as the manual allows. It then started again, upgraded, and a drop there deleted one of the two files that the restored cluster needed. All rows were still served.

**Cause.** A restore shuts a cluster out by deleting its mark, and this one had none. It found its files, and marked the store.

**Fix.** A cluster that has had a collection, and has no mark, refuses a store that has another's claim or mark and not its own claim. The first fix asked that only while the catalog used a file, so the drop itself let the worker in, and the file still went. That looked like the restored cluster's own sweep, until a run in which the old cluster stayed off kept the file.

**Test.** `StoreClaimTest.aClusterOfAnEarlierReleaseDoesNotMarkAStoreThatAnotherHasTakenOver`. With the first fix alone, its case of a dropped collection printed "Expecting code to raise a throwable".

**Cost.** A new cluster on another's store, which is given a collection before its first worker has run, also refuses that store. Its warning says how to go on. Nothing shuts out a cluster that starts again as 0.4.0.
