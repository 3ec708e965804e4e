# RESTORE-12: a restore during an upgrade finalized it

**Found by** a model that tested the operator's tools.

**How it showed.** An upgraded coordinator lost its disk while the nodes still ran the release before. After the restore they were refused, and every write got 503.

**Cause.** Empty coordinators took the highest feature level in their first term.

**Fix.** They begin at the lowest, and `FirstLevel` raises it. While a lost cluster's processes call them, they take those processes' level. Otherwise they take the highest when their own first node or worker speaks. A restore into coordinators without nodes raises them to the level of what it restores.

| also weighed | why not |
| --- | --- |
| Lower the level at the restore. | The old nodes are refused until then, and no process unlearns a level. |
| Take the highest at the first collection. | A first cell may never have one, and an empty cell of an old service would finalize itself. |
| Wait a second for old processes before the first term. | They can take longer, as while DNS lags. |

**Cost.** A new cluster that no old process calls still takes the highest level. So restore a backup onto one release. A new cell [takes the first cell's](UPGRADE-6.md).

**Test.** `FirstLevelTest`.

A second model took the fix out, and saw that test fail.

**A second fix.** A model that tested restores found that the upgrade was still finalized if the nodes and workers had restarted too, as none of them then belongs to the lost cluster. Empty coordinators now look in the store before they hear from their first process. If another cluster has a claim and an archive there, they take that archive's level. A snapshot's head has it, so raising the level now begins a generation. A process of the release before cannot look, and gives its own level.

That delays a new cluster's first node by one look in the store. After 3 s without an answer the coordinators take the highest level, as a new cluster whose store is down must.

`FirstLevelTest.andThoughEveryProcessRestartsSinceItFirstLooksInTheStore` and `ArchiveTest.emptyCoordinatorsLearnTheLostClustersLevelFromItsArchive` test it.

**Still open: a slow store.** A model that tested the second fix made each request to the store take 4 s. The coordinators gave up after their 3 s, which must cover two listings and a read, and took the highest level. The restore exited 0, and the old release's node was refused for good. No fix has been built. They could stay at the lowest level until the look ends or a first collection is created. `ArchiveTest.theyLearnItFromASlowStoreToo` is expected to fail.
