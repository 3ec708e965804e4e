# TAIL-3: Rows for a lost field were acknowledged, and blocked their collection

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** After `accept-loss`, a write that named a field from the lost end of the log got 200. Neither it nor any later write was served. 0.5.0 does the same.

**Cause.** Nodes and workers remember a definition, and the catalog compared only its id and edition.

**Fix.** Each write names the layout that it was checked for, and the catalog refuses one that does not suit (`AppendsTest`).
