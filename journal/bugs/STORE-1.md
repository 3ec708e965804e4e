# A worker took a bare mount point for the store

**Found by** a model that tested the log and the store.

**How it showed.** A worker restarted while the store's volume was not mounted. It became ready and took writes, which vanished at the mount. None of 240 acknowledged rows could then be searched.

**Cause.** The folder `uploads` was the sign of a store, and every process created it at its start. A worker claimed any empty place.

**Fix.** The catalog records a random mark, and `ConfinedBackend` uploads, deletes, lists and calls a file missing only where that mark is. See [the design](../recorded-identity.md).

**Test.** `StoreClaimTest` and `StoreContract.aConfinedStoreIsUsedOnlyWhileItHasItsMark`. With the worker left unconfined, `aBareMountPointTakesNoUploadUntilTheVolumeIsMounted` printed "Expecting code to raise a throwable": the write was acknowledged.

**Cost.** In a directory, two small listings for each upload. On S3, none for an upload, and one for each delete, listing and miss. Neither was timed. A worker or node is not ready until it has asked a leader for the mark. The log gains a record.
