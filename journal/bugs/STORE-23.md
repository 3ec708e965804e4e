# A gone cluster's mark limited the sweep in silence

**Found by** a model that tested the store's fixes, as a lead from reading.

**How it showed.** Status warned of another cluster's claim, and said to delete it. The warning then ended, but that cluster's mark still kept the sweep from its files, and from a pipeline's abandoned uploads.

**Cause.** The sweep looked at claims and marks, and the warning at claims alone.

**Fix.** Once no other claim is left, the warning names the other marks. They are not named together, since a restore into that store needs the mark to know whom to evict, and removes it itself.

**Test.** `StoreClaimTest.aMarkThatLimitsTheSweepIsNamedUntilItIsDeleted`, which without the fix waits for the warning in vain.

**Cost.** One more listing by each worker every 3 s.
