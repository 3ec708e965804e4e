# WAKE-2: A restart gives a sleeper's room away

**Found by** a model that tested on-demand collections.

**How it showed.** A feed was refused for the room that a sleeper needed. While that node restarted, the feed went on, and the sleeper could never wake again.

**Cause.** A node that was down stopped no write. Reading the code showed a second way, which needs no fault: small writes were taken at once wherever there was spare memory, and the room for sleepers counts as spare.

**Fix.** A node that keeps room for sleepers refuses what may stay, even while it is down. Small writes of `memory` collections leave that room alone. We first exempted a node that is both down and draining, and 4 of 16 seeds of `AcknowledgedTest` showed that this lost the room too.

**Cost.** Writes to a full node that is down can get `no_room`. Deletes that free rows do not.

**Tests.** `WakeRoomTest` and `AcknowledgedTest`.
