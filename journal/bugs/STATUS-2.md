# STATUS-2: A wake's `waiting_ms` included the time asleep

**Found by** a model that followed the manual as a new user.

**How it showed.** A collection slept for 20 s. A second after a search woke it, its load was said to have waited all that time.

**Cause.** A load was timed from when its version came to be. That was also wrong for a new copy of any quiet collection.

**Fix.** It is timed from then, or from when its node was given the copy if that is later.

**Test.** `StatusWaitsTest.aWakeHasNotWaitedWhileItsCollectionSlept`, which failed before.
