# ROW-46: a publish after an upgrade kept only deleted rows' revisions

**Found by** a model that read [ROW-43](ROW-43.md)'s fix, and then rolled a cluster from 0.6.0. Rank 1. No release had it.

**How it showed.** A draft's publish was refused for too few rows before `upgrade finalize`, and repeated after it. A replayed feed then brought old prices and dropped rows back.

**Cause.** A refused publish leaves the revisions on its draft, so that the next need not lay them on again. Below feature level 3 those are only the deleted rows', and the catalog does not say which kind they are.

**Fix.** What lies on top of a draft now says whether it was carried with all revisions. A publish at level 3 lifts off any top that was not, and carries it again.

The first fix lifted the revisions when the level was raised. That missed a backup of level 2 which is restored into a cluster of level 3, and the patches of [ROW-45](ROW-45.md).

**Test.** `RevisionsAcrossFinalizeTest`.
