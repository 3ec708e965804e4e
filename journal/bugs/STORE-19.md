# A restore takes the place that a new cluster's store was moved from (open)

**Found by** a model that tested the fix of [STORE-15](STORE-15.md).

**How it showed.** A new cluster's store was moved, and `restore` was given the old place. It exited 0, no row was served, and it could not be run again. The backup was whole.

**Cause.** A restore checks only the mark, which a copy has too.

**Open.** No fix has been tried, for lack of time. The restore should put a stamp in its store, and have the query nodes look for it, as a worker does.

**Test.** `BackupTest.thePlaceThatANewClustersStoreWasMovedFromIsRefused` is expected to fail.
