# RESTORE-26: one restarted node made a restore from the archive refuse a cluster that fits

**Found by** a model that tested the operator's tools. [ROOM-6](ROOM-6.md)'s fix caused it. Rank 2.

**How it showed.** Five nodes of 8 MiB served 16.6 MB. The coordinators were emptied and one node restarted. Every run of `restore --archive` then said that the nodes had 8 MiB.

**Cause.** The check counted the nodes that had joined the empty coordinators. Those that keep running join only after the restore.

**Fix.** The archive's own nodes count too, unless nothing shows that any of them may still run.

**Cost.** If some of those are gone for good, a restore that does not fit is let through, and its collections are `blocked` until there is room.

**A second case.** One index swap of 40 MB waited for room on nodes of 16 MiB, as the manual allows. No backup or archive of that cluster could then be restored onto such nodes, since the check counted the swap. A waiting change now counts only if it frees room.

**Tests.** `UnweighedTest.nodesThatRunOnCountBesideOneThatHasRestarted` and `aChangeThatWaitedForRoomDoesNotCount`.
