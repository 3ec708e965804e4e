# WAKE-6: A drain strands a sleeper

**Found by** a model that tested the manual as a new user would follow it.

**How it showed.** `drain` called a node safe to stop, though a sleeper could not wake without it. Another drain moved some copies, and then stuck.

**Cause.** A draining node counted as gone for the room that sleepers need, and a sleeper has no copy to hold a drain up. The first moves were chosen before that room had been planned again.

**Fix.** The room is planned with the drain's record. The draining node keeps what the others have no room for. While it keeps any, nothing moves and it is not safe to stop.

**Cost.** While some sleeper fits nowhere, no node that keeps room for sleepers can be drained.

**Tests.** `WakeRoomTest`.
