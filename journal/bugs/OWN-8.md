# OWN-8: a publish beside a refused compaction could not be rolled back

**Found by** a model that tested own engines and the object cache at 367849ef, which read it in the code.

**How it showed.** The checkpoint `before-CHANGE` had the refused output in place of the inputs that were served. Those were then deleted.

**Cause.** A checkpoint is a cut of all that was saved, whether or not an engine has loaded it.

**Fix.** A switch leaves compactions and swaps with a bad file out of its checkpoint. If others have yet to be loaded, it also keeps `before-CHANGE-inputs`, without them. Waiting for the engine's verdict would have let a compaction that lacks memory hold up a rollback. A named checkpoint gets 409 beside a bad compaction or swap, and so does a rollback to one that the engine refuses.

**Cost.** Sometimes a second checkpoint for a day. A position that came with such a compaction or swap stays in both.

**Test.** `OpaqueHistoryTest.aPublishBesideABadCompactionCanBeRolledBack`.
