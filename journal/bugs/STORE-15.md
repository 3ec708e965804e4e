# The place that a store was copied from still passes for it (open)

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** A store was moved by copying, and one worker kept the old `--store`. It was ready, and took 600 rows. They were lost once the old place was deleted and the node's disk replaced.

**Cause.** The mark is the only proof of a store, and a copy has it too.

**Why it is open.** No fix was tried. Two copies are alike until one is written to, so the mark would have to change whenever a process starts, with every other process following it. That is a change of the protocol, and there was no time to test one. The manual now says to delete the old place's mark, with which nothing is lost.

**Test.** `StoreClaimTest.aPlaceThatTheStoreWasCopiedFromTakesNoUploadOnceTheCopyIsInUse` is expected to fail.
