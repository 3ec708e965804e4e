# LOG-35: two kinds of start on older disks passed over the archive

**Partly open.**

**Found by** a model that tested the fix of [LOG-33](LOG-33.md).

**How it showed.** Two members started on older copies, and the third was replaced with `--force`. The group went on without writes that the archive had, and logged no error.

**Cause.** The forced break was logged before the comparison. The catalog then had a later break than the archive, and passed.

**Fix.** A group that owes a skip compares and skips first, and logs its break afterwards.

**Cost.** None: it waited for the archive already.

**Test.** `CoordinatorGroupTest.soDoesOneThatIsForced`. It was not run without the fix.

**What is left.** A group that starts on copies from while it was empty, before `restore --archive`, does not catch up, and every collection gets a final 404. By reading, it judges by those disks whether it has a store and feature level 2. No fix has been tried, and no test shows it yet.
