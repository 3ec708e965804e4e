# LOG-10: a snapshot over a matching, longer log stopped the follower

**Found by** a model that reviewed the log against Ratis's source. It was shown in one process.

**How it showed.** A follower that had the snapshot's last entry and some after it, but did not know them to be committed, installed the snapshot and failed at its next entry.

**Cause.** Ratis sets its writer's position to the snapshot's index, whatever the log holds after it.

**Fix.** That of [LOG-1](LOG-1.md): such a log commits through the snapshot's index, and installs nothing.

**Test.** `OneHistoryTest.aLogThatHasTheSnapshotsLastEntryKeepsAllThatItConfirmed`. Without the fix: `[the end of its synced entries] expected: 5L but was: 3L`.

**Cost.** None.
