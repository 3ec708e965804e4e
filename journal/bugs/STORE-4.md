# A backup exited 0 and could not be restored

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A pipeline's segment was a whole file, and its index that file's header. Nothing of the backup could be restored.

**Cause.** A backup names an object's file by its offset alone, so one object overwrote the other. The store's `restored/` does the same.

**Fix.** The shorter object is the start of the longer, so they share a file that holds the longer, and each is checked against its first bytes. Adding the length to the name would have changed the format and the manual's recipe for putting a file back. Downloads go to a side file, so a failed one leaves the previous backup whole.

**Test.** `BackupTest.objectsThatStartAtOneByteAreBothRestored`, which with whole files compared printed "the backup is damaged: 1 of its files". `StoreContract.objectsThatStartAtOneByteAreBothPutBack` covers the store.

**Cost.** None. Every object is checked as it is copied or kept, and the finished backup is not read a second time.
