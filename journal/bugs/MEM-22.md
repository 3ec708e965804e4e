# A lost file behind slow loads was reported late, if its load had failed before

**Found by** the model that replaced [a script whose set-up no longer worked](../changed-fault-tests.md#two-scripts-that-hang-every-nodes-store).

**How it showed.** The store cut every read short for a moment, then lost a file, and links were slow. Status named the loss after 35 s. Without the failed reads it took under a second.

**Cause.** A node looks in the store for files that wait long for their turn. It ignored the answer for an object whose load had failed, so that "it is there" would not clear what that load had found.

**Fix.** An answer of "missing" always counts. "It is there" clears only such an answer.

**Test.** `ProbesTest.aLostFileIsReportedAlsoIfItsLoadHasFailedBefore` found no trouble reported without the fix.

**Cost.** None.
