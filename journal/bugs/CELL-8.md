# A replaced cell that ran on, cut off, acknowledged writes

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A cell that was cut off was forgotten. Clients that still reached it had their writes acknowledged, and the service never saw them. A cluster whose backup was restored into its own store went on acknowledging small writes, which need no store.

**Cause.** Three seconds of silence passed for death, and a cell's fence closed only after a sleep.

**Fix.** Nothing is taken from a cluster until each of its coordinators is found stopped, or has been fenced, or the operator vouches for it. A restore leaves a note in a store that it takes, which stops the old cluster if it starts again. [Replacing only what is known to be stopped](../known-to-be-stopped.md) has the options and the proof.

A backup that knows of no other cell was still restored as a copy, whatever had become of its cluster. That cluster must now be stopped, or itself answer that it has no other cells. `BackupTest.norIsItTakenByABackupFromBeforeItHadOtherCells` was expected to fail.

**The limit.** The old cluster shares no store with the new one, and no running cell that the backup names. It is left running, or is started again together with the cells that it waits for, if any. The test is `BackupTest.aStoppedClusterThatHasGainedACellSinceItsBackupCannotBeOpenedAgain`.

No fix is possible that still restores a lost cluster. Take a cluster whose disks are destroyed, and one that is only stopped. The restore reads the same backup and meets the same refused connections, and can write nowhere that the old one reads. So it goes ahead in both or in neither. The stopped one then has the inputs of any restart, so it [must go on](../known-to-be-stopped.md). To ask for `--assume-stopped` in every restore would change the command and not the outcome. What can be done is done later: a cell that moves to the copy records that the original is replaced, and closes it for good if it runs.

**Test.** `RegistrarTest.aCellThatRunsOnCutOffIsNeitherForgottenNorRestoredOver` takes the place of the test that was expected to fail. Without the check it fails, and so does `CellHistoriesTest`, with "who acknowledges a at step 76 of seed 2". On real processes: `GhostCellTest.aCellThatRunsOnIsKeptWhileOutOfReachAndFencedBeforeItIsForgotten` and `EvictedClusterTest`.

**Cost.** Writing off a cell whose machines are off, paused or out of reach needs `--assume-stopped`, and so does restoring such a cluster anywhere. A lone coordinator that restarts needs the store once, as a group does. Each coordinator has the store's notes listed every 3 s. A write costs nothing more.

## The argument, checked

A model that had not written it checked it for 0.6.0. **It stands**, and [the manual](../../docs/backup.md#when-the-old-store-is-gone) states the limit. It leaves out two things, neither of which gives a rule:

- The restore could write where the old cluster reads, if the backup named the old store. But that store may be the thing that was lost, and a trial of the backup while the service is down for maintenance would then end the service for good.
- A cluster that answers the restore could be refused, since it is seen to run. But that is how every trial and staging copy is made. The writes that it acknowledges stay in it and are served by it, and a client that names its cluster is not moved to the copy unawares. An operator who meant to replace it would add whichever flag the refusal named.

Another model checked it again. The archive lies in the old store, which this restore does not reach, and the two clusters share no node or worker. Only clients meet both, and they [no longer follow](CLIENT-20.md) a copy that was made beside a running cluster. The limit stands.

## In 0.7.0

[A replacement waits the lease out](../outwaiting-the-old-cluster.md), which stops every old cluster whose store can be reached, and one whose store is gone gets no lease. A refused connection no longer counts as stopped. What is left has no possible fix: a site that is cut off together with its store looks destroyed. It now takes `--assume-stopped`, and [the manual](../../docs/backup.md#when-the-old-store-is-gone) states it. Its test is `ReplacementTest.aClusterThatOnlySeemsToBeGoneWithItsStoreIsStoppedToo`.
