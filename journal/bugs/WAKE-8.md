# WAKE-8: A draining node that is paused or down is called safe to stop

**Found by** a model that tested the fixes of [WAKE-6](WAKE-6.md) and [WAKE-7](WAKE-7.md).

**How it showed.** `drain` waited, since a sleeper needed both nodes. The draining node was paused for 3 s, and `drain` called it safe to stop. Without that node the sleeper could not wake.

**Cause.** A draining node kept room for sleepers, and held its drain up, only while it was live or had yet to be heard. The opposite case had a fault too: a node was let go for room on another node that was down.

**Fix.** A draining node keeps what the others have no room for, whether it is up or not, until it is forgotten. Room on a node that has been down for long serves no wake, so the other nodes also keep what they can. A drain waits while a node that is to have the room is down.

**Cost.** `drain` of a dead node fails while a sleeper needs it, as it does for the only copy of a `memory` collection. `drain --forget` still removes it. Another node's outage can delay a drain by 30 s.

**Tests.** `WakeRoomTest.aDrainGoesOnWaitingWhileItsNodeIsDown` and `aDrainWaitsWhileTheNodeThatHasTheRoomIsDown`, which both failed before.
