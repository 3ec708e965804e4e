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

That delays a new cluster's first node by one look in the store.

`FirstLevelTest.andThoughEveryProcessRestartsSinceItFirstLooksInTheStore` and `ArchiveTest.emptyCoordinatorsLearnTheLostClustersLevelFromItsArchive` test it.

**A third fix: a slow store.** A model that tested the second fix made each request to the store take 4 s. The coordinators gave up after 3 s, which had to cover two listings and a read, and took the highest level. The restore exited 0, and the old release's node was refused for good.

No timer chooses the level now. After 3 s the coordinators admit their nodes and workers, but stay at the lowest level until the look ends or a first create arrives. To wait for the store without end was not chosen, since a new cluster with a wrong store could then not even show its status.

If the leader changes during such a wait, the cluster stays at the lowest level until `upgrade finalize`, which is [UPGRADE-9](UPGRADE-9.md). A backup of a higher level is refused until the look has ended.

`ArchiveTest.theyLearnItFromASlowStoreToo` failed before. `FirstLevelTest` has a node that joins during the look, and a create while the store is down. On real processes with 4 s for each request, the old release's node served both rows after the restore, and was refused without the fix.
