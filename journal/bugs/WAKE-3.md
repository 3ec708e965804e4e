# WAKE-3: A neighbour's deletes block a sleeper

**Found by** a model that tested on-demand collections.

**How it showed.** A full `memory` collection took plain deletes of ids that it did not have, and a sleeper beside it could no longer wake.

**Cause.** The deletes' line was not lowered by the room for sleepers. As no delete was refused, nothing compacted them away.

**Fix.** Deletes leave that room alone, but always have 1% of the budget, so that a node which has lost capacity can be emptied. A wake that lacks room has the nodes which are past their line compact, as refused deletes do.

**Cost.** Beside a sleeper, deletes on a full node must come in the small batches that any full node needs.

**Tests.** `WakeRoomTest`.
