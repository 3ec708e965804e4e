# LOG-34: A full disk during an election left the group without a leader

**Found by** a model that tested coordinators on really full disks. Rank 2.

**How it showed.** Two members exited and were restarted. The third, which had the longest log, stayed up. There was still no leader 90 s after the disks had room.

**Cause.** Ratis could not save the candidate's new term. It logged that and ended the election's thread, but left the member a candidate.

**Fix.** A member stops once its term has been ahead of the saved one for 10 s, whichever role it has. Ratis offers no way to hear of the failed write itself. That write can also leave the file empty, which a start already mends: the term is raised to that of the last entry, and the gate allows no vote in a term that has begun.

**Cost.** A member whose disk takes over 10 s for that one write now exits too.

**Test.** `UnsavedTermTest`, which failed before. Its first form stopped the leader, and so took the hand-over's path, which already ended the member.
