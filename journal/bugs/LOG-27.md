# LOG-27: a wrong history that 0.4.0 had spread to a majority wins after the upgrade

**Open.** **Found by** the model that wrote [the digests](../digests.md), as a lead. Another showed it on real processes.

**How it showed.** Five members of 0.4.0 were driven into [LOG-1](LOG-1.md), so that the leader served 2 of 22 rows. Two others were then emptied, and took its snapshot. After the upgrade the two members that still had the rows exited, said that a majority contradicted them, and set their logs aside at their next start. The cluster went on serving 2 rows.

**Cause.** Digests show that members differ, and a vote says who is right. Here three agree because one was copied twice.

**Why it is not fixed.** A snapshot of 0.4.0 does not say which member made it, or from which entries. So three copies of a wrong history beside two of the right one are the same files as three of a right one beside two wrong, and no rule can choose correctly in both. Both may also hold writes that were acknowledged.

Stopping the whole group at any difference would leave the choice to an operator, who has no more to go by. It would have to wait for every member before it served, and would let one wrong follower stop a sound cluster. It was not built. The outvoted logs are kept, and status names their members until they are deleted.

**Test.** `DivergenceTest.aHistoryThatRelease4SpreadToAMajorityIsNotServed`, which is expected to fail.
