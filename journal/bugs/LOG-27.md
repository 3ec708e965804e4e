# LOG-27: a wrong history that 0.4.0 had spread to a majority won after the upgrade

**Found by** the model that wrote [the digests](../digests.md), as a lead. Another showed it on real processes.

**How it showed.** Five members of 0.4.0 were driven into [LOG-1](LOG-1.md), so that the leader served 2 of 22 rows. Two others were then emptied, and took its snapshot. After the upgrade the two members that still had the rows exited, said that a majority contradicted them, and set their logs aside at their next start. The cluster went on serving 2 rows.

**Cause.** Digests show that members differ, and a vote says who is right. Here three agree because one was copied twice.

**The argument that 0.5.0 gave.** A snapshot of 0.4.0 does not say which member made it. So three copies of a wrong history beside two of the right one are the same files as three of a right one beside two wrong, and no rule can choose correctly in both. To stop at any difference would have to wait for every member, and would let one wrong follower stop a sound cluster.

**It fell**, when a model that had not written it checked it for 0.6.0. No rule can choose, but to refuse is right in both runs. Its costs are small if it applies only to a catalog that 0.4.0 left. At that upgrade the gate waits for every member anyway, and an operator is at hand. That operator also has more to go by than the members: the source of the rows, and a copy of each directory to try.

**Fix.** Until a leader has served since the digests began, every member must have the same one. If they differ, none serves or sets its log aside, and each says what to do. They also order a break, since the side that is given up may have used numbers. A snapshot records that state, so a restart does not end it.

**Test.** `DivergenceTest.whatRelease4LeftDifferentIsNotServedUntilAnOperatorChooses` has the case that was expected to fail.

**Cost.** One member that 0.4.0 left wrong was repaired by itself, and now stops the upgrade until its directory is emptied.

**The limit.** If 0.4.0 had spread the wrong history to every member, or to all but those that are behind, nothing is left to compare it with. A member that is behind looks the same whichever history is right, and to refuse for it would stop sound upgrades. [The manual](../../docs/coordinators.md#when-catalogs-differ) states that, and `aHistoryThatRelease4SpreadToAllButALaggardIsNotServed` is expected to fail. A cluster that has run 0.5.0 has had its vote already.

**The limit, checked.** A second model checked it by reading, and **it stands**. 0.4.0 wrote no archive. Its upgrade stops every process, so no node holds a version to compare. The store may still have the lost writes' files, but those look like abandoned uploads, and a logged write has none. A laggard's log could contradict the others only at an entry that they still have, and their snapshot has replaced those.

**In 0.7.0.** What is left is damage that an earlier release did, so it is [a step of the upgrade](../../docs/upgrading.md#damage-that-earlier-releases-did).
