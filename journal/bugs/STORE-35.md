# STORE-35: Paused coordinators acknowledged writes after a restore took their store

**Found by** a model that reviewed the archive.

**How it showed.** All the coordinators were paused, and a restore with `--assume-stopped` took their store. When they woke they acknowledged writes, which the restored cluster never saw.

**Cause.** A running coordinator looked for the restore's note every three seconds, and answered meanwhile. If its nodes could not reach the store, it answered for as long as that lasted.

**Fix.** A coordinator that has started, or has slept for five seconds, answers nothing until it has looked in the store since. Another member that has done so can answer for it, so a group needs the store only if it slept as a whole. A group that restarts as a whole always did. The restore finds the old coordinators silent for six seconds before it leaves its note, and once more afterwards. So any pause that it takes for death is one that they notice. It now refuses coordinators that answer, whatever the operator says.

**The limit.** Coordinators that run on, where the command cannot reach them, acknowledge writes until they see the note. That takes about three seconds if they reach the store, and has no bound if they don't. Their inputs are then those of any outage of the store, in which small writes [must go on](../known-to-be-stopped.md). Only a lease from the store would stop them, and it would make every write depend on the store. So the restore refuses silent coordinators, unless the operator vouches for them.

**Tests.** `AssumedStoppedTest` runs real processes. Its paused case failed before the fix, and its other case is the limit. `EvictionTest` has a look from before the sleep, and another member's word.

## The limit, checked

A second model asked what the store knows, and **part of it fell**. Coordinators that run on and reach the store add each write to their archive. The restore read that archive, waited six seconds, and evicted them without looking again, so it also lost those six seconds. It now refuses if the archive has grown since it began, and looks both before and after it leaves its note. `AssumedStoppedTest.thoseOutOfReachAreNotReplacedWhileTheyAddToTheArchive` failed without those looks. That costs a restore about nine listings.

The rest stands. A cluster that cannot reach the store, or takes its first write just after the note, has left no sign. Only a lease would stop it.

## In 0.7.0

**Fixed.** The lease from the store that this page calls the only cure was built. [A replacement waits the lease out](../outwaiting-the-old-cluster.md), and only then reads the archive. The looks at the old coordinators and at the archive's growth are gone. `OutwaitedClusterTest.norDoThoseThatRanOnOutOfReach` was the expected failure. Beside it, a cluster that takes writes until it is evicted loses none of them.
