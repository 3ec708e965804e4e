# RESTORE-22: Disks from before a fork are not noticed, and writes stop

**Found by** a model that tested restores.

**How it showed.** Every process restarted, with the group on a copy that it had gone back to once before. No error was logged, and there was no break. The worker called the only store a copy, and large writes got 503.

**Cause.** If the archive's last fork and the catalog's differed, the leader took it that the catalog had already recorded a break. But the archive may be the one that has the later fork.

**Fix.** A later fork in the archive shows older disks, as lost changes do.

**Cost.** None.

**Test.** `ArchiveTest.itTellsAGroupWhoseDisksLackAFork`, which fails without the fix.

**A second fix.** A group could run unnoticed on older disks that had all that was archived, and then return to disks with a longer log. Nothing showed that the writes in between were lost. A snapshot's head now names its last restart, and disks that lack that restart are of another history. `ArchiveTest.itTellsAGroupThatReturnsToLongerDisksThatItNeverSaw` was expected to fail, and `StartCheckTest.disksWithWritesOfTheirOwnAreNotOverwritten` has the check before the start. The group logs an error and a break, and the archive keeps the other history for a day.
