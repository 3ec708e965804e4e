# STORE-36: a member on an empty directory vouched for coordinators that a restore had replaced

**Found by** a model that tested the fix of [STORE-35](STORE-35.md).

**How it showed.** Two members were paused and the third was dead while `restore --archive --assume-stopped` took their store. The third came back on an empty directory, and the two woke while their node could not reach the store. They acknowledged about 400 writes that the restored cluster lacked.

**Cause.** A member that has slept takes another's word that the store is still theirs. A member whose directory knew of no store counted as sure of that, for the sake of new clusters, and stayed so once it had caught up. A look at a place without the cluster's mark made it sure too.

**Fix.** Only a look at the marked store, or the word of a member that is sure, makes a member sure. The one exception is a process that has founded its cluster and has not slept since.

**Cost.** A cluster that restarts or sleeps before it has a store refuses calls for one look, just after a worker has marked one.

**Tests.** `EvictionTest.oneOnAnEmptyDirectoryIsNotSureBeforeItHasSeenTheMarkedStore` fails without the fix. `aFounderIsSureUntilItSleeps` has the exception.
