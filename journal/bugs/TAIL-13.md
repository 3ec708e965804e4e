# TAIL-13: A collection with no copy cannot shed its tail

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** With no worker, one row was rewritten until its tail took 45% of a node. That node died. The other had room for the row but not for the tail, and the collection stayed `blocked`.

**Cause.** A flush or a compaction becomes current only through a copy that has loaded the version before it.

**Fix.** Such a collection is now flushed and compacted as [a sleeper](../sleeping-and-waking.md) is: each output is read back from the store, and becomes current without a node (`Unloaded`, `MemoryTest`). Its writes still wait for a copy, and so does a rewrite that grows.
