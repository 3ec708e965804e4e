# One unreadable file stopped every scrub and sweep

**Found by** a model that tested the log and the store.

**How it showed.** With one file of a collection giving I/O errors, another collection's lost file was never put back, and its rows were gone after the nodes' restart. Status said nothing.

**Cause.** The scrub caught only `LostObjectException`, and it runs before the sweep's deletes.

**Fix.** A read that fails is reported in status, and the nodes are asked to put that file's objects back. A failure for one collection, one delete or one folder no longer ends the round either. After each failure the scrub asks the store for one key, so that an outage still ends the round at once. A round that does fail is a warning.

**Test.** `ScrubRoundsTest.aFileThatCannotBeReadIsReportedAndStopsNothing`. With the error passed on as before, it printed "expected: null" for the job's failure.

**Cost.** None in speed or format. Reads do not fall back to the objects that were put back until the bad file is deleted, since a second read after every error would double the load on a failing store.
