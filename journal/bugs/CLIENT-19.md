# A cancelled write of the Java client was not fenced until the next

**Found by** a model that tested the fixes of the calls, as a lead.

**How it showed.** A test saw no fence after `cancel`, unless the same client wrote again. Another client's write could thus be undone.

**Cause.** To cancel interrupts the call's thread, and the fence was sent on that thread.

**Fix.** The fence has a thread of its own, and `close` waits up to a second for any that is owed.

**Test.** `ChecksWhatItHearsTest.aCancelledWriteIsFencedThoughNoneFollows`. Without the fix: `[a fence came] Expecting value to be true but was false`.

**Cost.** `close` can take a second after a call was given up.
