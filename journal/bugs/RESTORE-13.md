# RESTORE-13: restoring a collection failed under a leader of the release before

**Found by** a model that tested the operator's tools.

**How it showed.** `restore --archive --collection` said that c1 "is not of the caller's cluster".

**Cause.** The command asks where the archive should end, by a method that the old release lacks.

**Fix.** It does without that answer, and [compares the archive with the live catalog](RESTORE-11.md).

**Cost.** None.

**Test.** `StoreSourceTest` has the comparison, and failed without it. The old leader was tried only on real processes.
