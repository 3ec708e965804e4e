# DISK-4: a removed empty folder stopped a worker's jobs

**Found by** a model that tested 367849ef against other systems' public bug reports.

**How it showed.** After a cleaner had taken a worker's empty scratch folder, its compactions failed for good while it stayed ready.

**Cause.** The folder was made only at the start. So were a node's folders for its cache and pins, and a directory store's for uploads.

**Fix.** Each is made again when a file is created in it. A store's is made only beside its mark, so a bare mount point is still no store.

**Cost.** One system call for each new file.

**Test.** `ObjectCacheTest.itsFolderIsMadeAgain` and `DirectoryStoreTest.itsEmptyFolderForUploadsIsMadeAgain`.
