# LOG-11: a crash while snapshots were swapped left a member that would not start

**Found by** a model that reviewed the log against Ratis's source. The first half was already in [our notes on Ratis](../ratis.md).

**How it showed.** "The snapshot of entries before 16 is gone", at every start. And if the swap failed without a crash, the member refused entries for ever and never exited.

**Cause.** Ratis renames the old snapshot's folder away, and then the new one's into place. Between the two there is none. It pauses the replica first, and resumes it only after a swap that worked.

**Fix.** [Opening a directory](../opening-a-directory.md) takes the newest sound snapshot from either folder. A member whose swap fails stops.

**Test.** `OpeningTest.aKillInTheSwapOfSnapshotsLosesNothing`, which printed that message without the fix, and `DamagedLeaderTest.aMemberWhoseSwapOfSnapshotsFailsStops`, whose member had not failed.

**Cost.** None.
