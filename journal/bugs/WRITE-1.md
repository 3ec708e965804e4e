# WRITE-1: A checkpoint gets a small write twice

**Found by** a model that tested small writes.

**How it showed.** Checkpoints were set while a small write that could not be served became a seal. A rollback to one gave a row that had never existed.

**Cause.** A cut of the tail was named by its first and last entry. When a seal took the middle, a later cut had the same name, and got the rows that were built for the earlier one. A flush of the tail itself was matched by its ends too, so an earlier leader's job could do the same to the collection.

**Fix.** A job names its cut by length and checksum too, and a flush of the tail says how many entries it built. `FlushRules` refuses an output that was built from anything else. The log has the longer name from feature level 2 on.

At first that gate was void, since `Submissions` logged the change of the call and not that of the gated record. 367849ef ignored such flushes, and a coordinator that went back to it could not start. A model that tested the fix found that.

**Cost.** Until the upgrade is finalized, two cuts with the same ends are not built while both exist, so a rollback to either gets 503.

**Tests.** `FlushInputsTest`, at both levels.
