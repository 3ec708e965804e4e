# A store at the root of its own volume was never scrubbed or swept

**Found by** a model that tested the operator's tools.

**How it showed.** The volume's `lost+found`, which only root may read, failed every sweep. A lost file was not put back.

**Cause.** A listing of the whole store failed with any one of its folders.

**Fix.** Such a folder shows no files. If it is a collection's, the scrub reports them as lost, and the nodes put them back.

**Test.** `DirectoryStoreTest.aFolderThatCannotBeReadDoesNotFailAListing`. It refuses the folder through `DirectoryBackend.Lister`, since no permission stops root, for whom its first form was skipped. Without the fix it ended in `AccessDeniedException`.

**Cost.** None.
