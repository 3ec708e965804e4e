# RESTORE-20: A second break hides that a draft lost a batch

**Found by** a model that tested the fix of [RESTORE-7](RESTORE-7.md).

**How it showed.** A group started on older disks while a draft was being filled, and noticed it. The filler published with its last change as `expect_saved` and got 200, so 100 of 1,000 rows left the collection. Two restores in a row did the same.

**Cause.** The draft's last write was compared only with its last restore or forced start. A group takes writes for about a second before it notices older disks and forces a break, so those writes lay before it.

**Fix.** A draft that has been through a restore or forced start is refused if it has been written since its *first* break, which may be a restart.

**Cost.** A restored catalog does not say which restarts were harmless. So a draft that was written on both sides of a majority's restart, and is later restored or forced, must be made again.

**Test.** `BegunBeforeABreakTest.aLaterBreakDoesNotHideThatADraftWasFilledOnBothSides`, which fails without the fix.

**A second fix.** A group used to answer until it had compared its log with the archive, and could publish such a draft meanwhile. It now [compares first, and catches up](../catching-up-from-the-archive.md). `CoordinatorGroupTest.aGroupOnOlderDisksCatchesUpFromTheArchiveBeforeItAnswers` shows it.

**The last fix.** Older disks that the archive could not show still let such a draft through. Any restart of a majority now counts, [with or without a later restore](RESTORE-7.md). `BegunBeforeABreakTest.aDraftThatWasFilledOnBothSidesIsNotPublished` fails on older disks without that.
