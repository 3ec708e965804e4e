# LOG-4: a member whose log ended below its snapshot never caught up

**Found by** a model that tested the log and the store, with a kill just after a snapshot arrived, and with one flipped bit.

**How it showed.** The member ran and was never ready. When a second member stopped, so did writes.

**Cause.** At a start Ratis purges such a log, but only its closed files. The open one stayed, and refused each entry after the snapshot as leaving a gap. We checked only for the opposite gap.

**Fix.** [Opening a directory](../opening-a-directory.md) drops every entry that the snapshot covers, and looks past damage there for the entries that follow.

**Test.** `OpeningTest.whatTheSnapshotCoversDoesNotMatter`. Without the fix: `'all are ready' didn't complete within 1 minute`.

**Cost.** A leader that has restarted has no entries from before its snapshot to send.
