# RESTORE-4: `--at` left out writes that a restarted coordinator had archived

**Found by** a model that tested restores.

**How it showed.** Ten writes were saved while the store was down, and the coordinators then restarted one by one. A restore to a time between the two lacked all ten, and exited 0.

**Cause.** Each member dated an entry when it applied it, which after a restart is when it replays its log.

**Fix.** The leader puts its time into the entry. An earlier release skips that field, so it needs no feature level. An entry that such a release logged is still dated as before.

The lag had the same fault. A leader that starts from a snapshot counts it from its own start, so a restore took an earlier time of the outage for archived. Nodes and workers now keep the start of a lag until a leader names a file again.

**Cost.** Seven bytes in each entry.

**Tests.** `ArchiveTest.aWriteKeepsItsTimeOnAMemberThatAppliesItLate` and `ArchiveEndTest` fail without the fix. `ArchivingGroup` had hidden the fault, by setting a late member's clock back to each entry's time.
