# A replaced cell that ran on, cut off, acknowledged writes (one case open)

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A cell that was cut off was forgotten. Clients that still reached it had their writes acknowledged, and the service never saw them. A cluster whose backup was restored into its own store went on acknowledging small writes, which need no store.

**Cause.** Three seconds of silence passed for death, and a cell's fence closed only after a sleep.

**Fix.** Nothing is taken from a cluster until each of its coordinators is found stopped, or has been fenced, or the operator vouches for it. A restore leaves a note in a store that it takes, which stops the old cluster if it starts again. [Replacing only what is known to be stopped](../known-to-be-stopped.md) has the options and the proof.

**Open.** A backup that knows of no other cell is restored as a copy. If its cluster has since become a first cell and runs on, cut off, nothing tells the restore so. To refuse every restore beside a running cluster would close that, and would refuse every trial and staging copy. Its test is `BackupTest.norIsItTakenByABackupFromBeforeItHadOtherCells`.

**Test.** `RegistrarTest.aCellThatRunsOnCutOffIsNeitherForgottenNorRestoredOver` takes the place of the test that was expected to fail. Without the check it fails, and so does `CellHistoriesTest`, with "who acknowledges a at step 76 of seed 2". On real processes: `GhostCellTest.aCellThatRunsOnIsKeptWhileOutOfReachAndFencedBeforeItIsForgotten` and `EvictedClusterTest`.

**Cost.** Writing off a cell whose machines are off, paused or out of reach needs `--assume-stopped`. A lone coordinator that restarts needs the store once, as a group does. Each coordinator has the store's notes listed every 3 s. A write costs nothing more.
