# RESTORE-5: a restored coordinator stopped as an old copy

**Found by** a model that tested restores.

**How it showed.** A lone coordinator was started on an empty directory, restarted once, and then restored. It exited, and did so at every later start.

**Cause.** The restart armed `OldDiskCheck` with the empty catalog. The nodes that joined after the restore held versions which that catalog lacked.

**Fix.** A restore or a forced start ends the check. Either makes every number jump, which is all that the check would have asked for.

**Cost.** None. A directory that was marked already needs `accept-loss`, or another restore.

**Test.** `OldDiskCheckTest.norDoesAnyOnceARestoreOrAForcedStartHasReplacedTheCatalog`.
