# DISK-3: an unreadable mapped file hung searches

**Found by** a model that tested 367849ef against other systems' public bug reports.

**How it showed.** Searches got no answer, long past their timeout, and the collection's memory was never freed.

**Cause.** The JVM reports such a read as an `InternalError`, which passed the code that replies and releases the slices.

**Fix.** Whatever owes a reply or a release gives it on an `Error` too: searches, loads, frees, and the handlers of HTTP and the wire. Since 0.7.0 a search [reads no file](DISK-2.md).

**Cost.** None.

**Test.** `FailedSearchTest`.
