# RESTORE-23: A coordinator hangs at SIGTERM

**Found by** a model that tested restores and upgrades. It happened once.

**How it showed.** A coordinator was still running 74 s after SIGTERM.

**Cause.** The thread dump shows a deadlock in Ratis. `SegmentedRaftLog.close` holds the log's write lock and joins the thread that evicts its cache. That thread was waiting for the same lock, and an interrupt does not end that wait.

**Fix.** The coordinator waits 30 s for Ratis to close. It then logs a warning, closes its other parts and exits. The same holds when it stops on a failure. The deadlock itself remains in Ratis 3.3.0.

**Cost.** Such a stop takes 30 s, and leaves the log as a kill does.

**Test.** `BoundedCloseTest` has a close that never returns. No test provokes the race in Ratis itself.
