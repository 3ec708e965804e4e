# LOG-1: partitions alone made the coordinators' catalogs diverge

**Found by** a model that tested the log and the store, on real processes.

**How it showed.** Five members with `--snapshot-every 5` were cut apart and healed, in a set order. No process was killed. Then 2 of 22 acknowledged rows were left, versions had gone back, change numbers were used twice, and status said `settled`. With every default it also took one emptied directory.

**Cause.** Raft discards a log that disagrees with a snapshot from the leader. Ratis 3.3.0 purges only the log files that end at or before the snapshot (`SegmentedRaftLog.onSnapshotInstalled`). So a deposed leader whose uncommitted entries reached past the snapshot kept them. Those above it were overwritten later, and those below it never. When it led again, it sent them to a member that was behind, as part of the committed log. The catalog rejects a batch that was planned at another position, so that member rejected every later batch in silence, and could itself be elected.

**Fix.** `Receiver` lets Ratis install a snapshot only over a log that ends before it. A log that has the snapshot's last entry commits through it and installs nothing. Any other is first cut at the snapshot's index. It is not cut at its commit index, since entries in between may have been confirmed, and the snapshot may never arrive whole. A model that reviewed the log proposed this.

Stale entries that 0.4.0 left are dropped when [the directory is opened](../opening-a-directory.md). A member that has already applied some is found by [its digest](../digests.md).

**Test.** `OneHistoryTest.aSnapshotTakesADeposedLeadersEntriesWithIt`. Without the fix: `[a stale entry] expected: null but was: (t:1, i:2)`.

**Cost.** A follower refuses a snapshot while it still has entries to sync, and the leader tries again.
