# LOG-6: one flipped bit in the leader's snapshot ruined each member that needed it

**Found by** a model that tested the log and the store, and by one that tried other systems' public bug reports.

**How it showed.** A healthy follower took the snapshot, failed to load it, and exited. It did so again after its directory was emptied. The leader said nothing.

**Cause.** Ratis computes a snapshot's MD5 from the bytes that it reads as it sends them, so that guards only the network. The file's own checksum was first read after the follower had swapped it in and purged its log.

**Fix.** The leader checks the file before it sends it. If it is bad, it writes a new one from memory, and status names it. It does not stop, as its memory may be the last good copy. The follower checks the file before Ratis sees its last chunk, and refuses without exiting.

**Tests.** `DamagedLeaderTest.aDamagedSnapshotIsWrittenAgainAndNeverSent`, without the fix `'c1 is ready' didn't complete within 1 minute`, and `aDamagedSnapshotIsRefusedByItsReceiver`, `Expecting code to raise a throwable`. The first test at first flipped a bit in the middle of a very repetitive snapshot, and the follower caught up even without the fix. It now flips one in the checksum.

**Cost.** Each side inflates the snapshot once more for a transfer.
