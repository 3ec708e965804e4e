# LOG-24: a disk that `--force` gave up came back, and undid all that was saved since

**Found by** a model that reviewed the coordinators' log, as a lead. The model that fixed it showed it on real processes of 0.4.0.

**How it showed.** With c3 down, c1 and c2 held a few elections. Both then started on empty directories, as when volumes are not mounted, and their disks were given up. Ten writes were acknowledged. Then everything restarted, c1 on its real disk. None of the ten rows was left, and the next write got a change number that had been given out already.

**Cause.** The forced group went on from c3's term, 2, and c1's disk had entries of term 6. By Raft's rule its log was the latest, so it was elected and overwrote the others'. Digests could not help, since after a restart nobody has applied the entries that differ.

**Fix.** A member that relies on a force raises its term to the time of the force, in milliseconds, before it passes the gate. So the forced group's entries are later than any on a disk that it did without, and such a disk is just an old one. If its snapshot is of the lost history, the digests set it aside. A group that an earlier release forced leaps when it next restarts as a whole, which it does at the upgrade.

We did not have the returning disk recognise that it was given up. The other disks of the lost history, such as one that was rolled back, would have passed.

**Test.** `ReplacementTest.aDiskThatWasGivenUpAndReturnsUndoesNothingThatWasSavedSince`. Without the fix, the group took no write after the disk's return: `Condition with alias '1 writes' didn't complete`. On real processes, the case above now finds ten rows of ten.

**Cost.** One more round of polls in a forced start, and `raft_term` jumps there. Members leap to terms a few milliseconds apart, which [LOG-25](LOG-25.md) had to allow.
