# A restore took the place that a new cluster's store was moved from

**Found by** a model that tested the fix of [STORE-15](STORE-15.md).

**How it showed.** A new cluster's store was moved, and `restore` was given the old place. It exited 0, no row was served, and it could not be run again. The backup was whole.

**Cause.** A restore checked only the mark, which a copy has too.

**Fix.** It first leaves a note with a random name in its store. The leader has every node and worker look for that, and most of those that can read their store must find it. A worker's stamp would not do: a new cluster has none, and only query nodes are asked about one, which a new cell need not have yet.

**Test.** `BackupTest.thePlaceThatANewClustersStoreWasMovedFromIsRefused`, which was expected to fail until then.

**Cost.** A node or worker must be running during a restore, and a paused one delays it by 5 s.
