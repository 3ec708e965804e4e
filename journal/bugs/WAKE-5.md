# WAKE-5: `on_demand` takes a full collection off line

**Found by** a model that tested on-demand collections.

**How it showed.** A collection that rows and revisions had filled its node with was set to `on_demand`. It could not wake, and `memory` was refused.

**Cause.** Deletes may fill a node further than a wake can, and the call checked nothing.

**Fix.** The call gets `no_room` unless the collection could wake with as many copies as have room now.

**Cost.** None. It does not ask for the usual 2% to spare, or no collection of a full node could be made `on_demand`.

**Tests.** `WakeRoomTest`.
