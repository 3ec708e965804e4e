# UPGRADE-9: empty coordinators that restart while their store is down stay at feature level 1

**Found by** a model that tested the third fix of [RESTORE-12](RESTORE-12.md), which caused it. Rank 3. No loss was seen.

**How it showed.** The store was down when one empty coordinator first started. The coordinator was restarted once, and the store was then mended.

- A new cluster was still at level 1 after its first create and write, in both runs, and its status showed no problem.
- In one run, `restore --archive` of a cluster of level 2 was refused five times in 16 s: "the backup is of feature level 2, and this cluster is at 1".

Without the restart, both ended at level 2.

**Cause.** `FirstLevel` knows only in memory that it awaits its look in the store. The next leader finds a registered node, and takes the level for chosen.

**Fix.** It did not go with feature level 1: such coordinators then stayed at level 2 of 3. But the log already says that the look is pending, since a cluster whose store has never answered has no mark of a store. So a new leader looks again if the cluster has no collection, no cells and no such mark.

A look that finds no archive now takes the highest level that the cluster's connected nodes and workers support. It would otherwise have shut out those of 0.6.0.

**What it leaves.** A leader that changes between the store's mark and the raising of the level leaves the cluster at level 2. Status says so, and `upgrade finalize` mends it.

**Test.** `FirstLevelTest.alsoIfItsLeaderChangesDuringTheLook` was expected to fail. It was not tried again on real processes.
