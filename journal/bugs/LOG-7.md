# LOG-7: damage in the leader's log files kept a healthy follower out

**Found by** a model that tested the log and the store.

**How it showed.** A follower that had been away never caught up. The leader stayed in office, and status blamed the follower.

**Cause.** `Appender` took its own failure to read an entry for a failure to reach the follower, and tried again for ever.

**Fix.** A member that cannot read an entry writes a snapshot from memory, sends that, and names itself in status. It stops only if it has yet to apply the entry. `Appender` now fills its requests itself: by Ratis's source, one failed read leaves entries in its buffer, and every later request fails on that.

**Test.** `DamagedLeaderTest.aSnapshotIsSentInPlaceOfEntriesThatCannotBeRead`. Without the fix: `'c2 is ready' didn't complete within 1 minute`.

**Cost.** None while the disk is sound.
