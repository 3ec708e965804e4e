# UPGRADE-9: empty coordinators that restart while their store is down stay at feature level 1

**Found by** a model that tested the third fix of [RESTORE-12](RESTORE-12.md), which caused it. Rank 3. It is open. No loss was seen.

**How it showed.** The store was down when one empty coordinator first started. The coordinator was restarted once, and the store was then mended.

- A new cluster was still at level 1 after its first create and write, in both runs, and its status showed no problem.
- In one run, `restore --archive` of a cluster of level 2 was refused five times in 16 s: "the backup is of feature level 2, and this cluster is at 1".

Without the restart, both ended at level 2.

**Cause.** `FirstLevel` knows only in memory that it awaits its look in the store. The next leader finds a registered node, and takes the level for chosen.

**Fix.** None was tried. The log could record that the look is pending. The refusal advises `upgrade finalize`, which was not run in this state.

**Test.** `FirstLevelTest.alsoIfItsLeaderChangesDuringTheLook` is expected to fail.
