# TAIL-13: A collection with no copy cannot shed its tail

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** With no worker, one row was rewritten until its tail took 45% of a node. That node died. The other had room for the row but not for the tail, and the collection stayed `blocked`.

**Cause.** A flush or a compaction becomes current only through a copy that has loaded the version before it.

**Why it is open.** It needs rewrites that are verified and made current without a node, as a sleeping collection does. `MemoryTest` has the expected failure.
