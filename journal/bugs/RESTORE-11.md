# RESTORE-11: one collection was restored from an archive that ended early

**Found by** a model that tested the operator's tools.

**How it showed.** A cell was lost during an outage of its store. Its collection was restored into another cell with 40 of 100 rows, and the command exited 0.

**Cause.** Only a whole restore required the archive's end to be confirmed. This one also asked the target's nodes, which know nothing of another cluster's archive.

**Fix.** It asks the archive's own cluster. If that cluster's nodes cannot say, it compares the state with the live catalog. If the cluster is gone, it needs `--assume-complete`.

**Cost.** That flag, for the latest state of a cluster that is gone.

**Test.** `StoreSourceTest.anArchiveWhoseEndNobodyKnowsIsComparedWithItsClusterOrRefused`.

A second model took the fix out, and saw that test fail.
