# WAKE-7: A change of leader ends a drain that a sleeper holds up

**Found by** a model that tested the fix of [WAKE-6](WAKE-6.md).

**How it showed.** `drain` waited, since a sleeper needed both nodes. A second after the leader stopped, it called the node safe to stop. Without that node the sleeper could not wake.

**Cause.** A new planner plans the room for sleepers before it has heard any node. A draining node counted only while it was live, so it kept nothing until the next plan, half a second later.

**Fix.** A draining node that has yet to be heard counts as up, as it does for writes.

**Cost.** A draining node that is in fact down counts so for a new leader's first 20 s.

**Test.** `WakeRoomTest.aDrainGoesOnWaitingUnderANewLeader`, which failed before.
