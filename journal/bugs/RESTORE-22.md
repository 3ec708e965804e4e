# RESTORE-22: Disks from before a fork are not noticed, and writes stop

**Found by** a model that tested restores.

**How it showed.** Every process restarted, with the group on a copy that it had gone back to once before. No error was logged, and there was no break. The worker called the only store a copy, and large writes got 503.

**Cause.** If the archive's last fork and the catalog's differed, the leader took it that the catalog had already recorded a break. But the archive may be the one that has the later fork.

**Fix.** A later fork in the archive shows older disks, as lost changes do.

**Cost.** None.

**Test.** `ArchiveTest.itTellsAGroupWhoseDisksLackAFork`, which fails without the fix.

**What is open.** A group may run unnoticed on older disks that have all that was archived, and so make no fork. If it then returns to disks with a longer log, the archive does not show that the writes in between are lost, since its head does not name its last restart. `backup` [does refuse](RESTORE-21.md) to erase them. `ArchiveTest.itTellsAGroupThatReturnsToLongerDisksThatItNeverSaw` is expected to fail.
