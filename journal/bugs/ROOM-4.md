# ROOM-4: Idle small tails filled the log's room

**Found by** a model that tested on-demand collections.

**How it showed.** 1,200 sleepers each got one write of 7 KB. Another collection's small writes then got 429, although the worker was idle.

**Cause.** Only a sizable tail was flushed for its share of the room, and a refused write asked only for its own collection's flush. The rest waited until they were ten minutes old.

**Fix.** Once tails take two thirds of their room, `CrowdedLog` goes round the catalog and has the larger ones flushed, 64 at a time, dormant or not.

**Cost.** Those flushes come earlier than they would have.

**Tests.** `HeapSharesTest.idleSmallTailsAreFlushedWhenTheyCrowdTheLog`, also under a new leader.
