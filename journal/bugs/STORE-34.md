# STORE-34: An archive that ended early was restored without an error

**Found by** a model that read the restore's code.

**How it showed.** With the archive's last part removed, `restore --archive` succeeded without that part's writes. It also took an older copy of the store, with only a note, if no node or worker answered.

**Cause.** Each part says where it begins, so a gap shows. Nothing said where the archive ends.

**Fix.** The leader tells every node and worker twice a second which file is the last, and how far the archive lags (`ArchiveEnd`). They keep that in memory, and tell any coordinator that asks. A restore is held to the latest such word. An archive that falls short of it is damaged, and the refusal names the file. So is one that lagged by over five seconds. If no process has a word from about the time of the archive's last change or later, or none can look in the store, the restore is refused until the operator adds `--assume-complete`.

| also weighed | why not |
| --- | --- |
| A file in the store that names the end | An older copy, or a replica that lags, has an older one too. It would also double the archive's writes. |
| Ask the worker that saved the part. | It may have shared a machine with the coordinators. |
| Compare with the versions that nodes hold. | They are always about a second ahead of the archive, and a version has no time. |
| Keep the word on the nodes' disks. | It would spare the flag after a power cut, for two synced writes a second on every node. A disk can be an older copy too. |

**The limit.** With every process gone, a store that is an hour old is the same as that of a cluster which was idle for its last hour. No rule can tell them apart, so the refusal gives the time and the operator decides. A part that was saved in the half second before the kill may be unheard of. Its writes are within the five seconds that may be lost.

**Tests.** `ArchiveRestoreTest.anArchiveThatEndsEarlyIsRefusedByNameAndOneThatNobodyConfirmsNeedsTheOperatorsWord` runs real processes, and failed before the fix. `ArchiveTest` has a missing generation, a lag and `--at`.
