# CELL-29: `forget-cell --old-store` evicted nobody, and the cell went on acknowledging writes

**Found by** a model that had not written [the eviction](../outwaiting-the-old-cluster.md), by reading, and then on real processes. No release had it.

**How it showed.** The first cell was backed up. A later cell was then restored from its archive, and the first was replaced from that backup. The later cell had not joined it when it was forgotten with its right store. The command succeeded without a wait, and the cell acknowledged 178 writes in the next ten seconds.

**Cause.** The command evicted the one cluster that the first cell had on its list. That was the cell's cluster from before its restore. It was evicted and had lost its mark, which passed both for proof of the right store and for a wait that was over.

**Fix.** The store says who has it now. If a restore has taken the listed cluster's mark, every marked cluster is evicted, as in a restore from the archive. If the store notes an heir in another store, the command is refused and says so.

**Tests.** `ReplacementTest.whoeverEvictsAReplacedClusterEvictsTheHeirInItsStore` and `andIsSentOnToAnHeirInAnotherStore` fail without the fix. The one after them keeps a cluster that only shares the store.
