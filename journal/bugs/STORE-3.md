# A backup erased another cluster's, or a newer one

**Found by** a model that tested backups, upgrades and cells, and by one that tested other systems' public bug reports.

**How it showed.** A staging cluster that had once been restored from its own backup replaced production's. A cluster restored from Monday's copy replaced Tuesday's.

**Cause.** `Manifest` guessed descent from the time of a restore and one shared name and id.

**Fix.** A restore records which backup it came from, and `backup` compares that. The same mistake was open within one cluster: a group that was forced from an old disk would replace a backup that had what it lost. Each force is now recorded with its position. See [the design](../recorded-identity.md).

**Test.** `BackupTest.aClusterRestoredFromAnyOtherBackupMayNotReplaceIt` and `aClusterThatHasLostWhatItsBackupHoldsMayNotReplaceIt`. With the old guess, both printed "Expecting code to raise a throwable". The test that let a cluster replace its own backup of format 1, which names no cluster, now expects a refusal.

**Cost.** A cluster that an earlier release restored cannot prove its descent, and needs a new directory. Snapshots and backups gain a field.
