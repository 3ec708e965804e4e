# HEAP-3: Rollbacks moved tails past their room

**Found by** a model that tested limits and floods.

**How it showed.** With no worker, a tenant filled one collection's tail after another and rolled each back, until the coordinator ran out of heap.

**Cause.** A switch moves the tail into a checkpoint, which frees the tail's room, and a collection's first automatic checkpoint is never refused. Drafts had the same fault: their copies of a tail were charged only for as long as the tail itself lasted.

**Fix.** `CatalogHeap` [counts the lines that checkpoints and drafts hold](../catalog-heap.md). A switch or a new draft whose tail does not fit its share gets `backlog`, and has that tail flushed.

**Cost.** While no worker runs, the rollback of a collection with a long tail may have to wait for one.

**Tests.** `HeapSharesTest.withNoWorkerRollbacksMoveNoMoreTailsThanCheckpointsHaveRoomFor` and `theTailsThatDraftsBeganWithStayChargedOnceTheyAreFlushed`.
