# The place that a store was copied from still passed for it

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** A store was moved by copying, and one worker kept the old `--store`. It was ready, and took 600 rows. They were lost once the old place was deleted and the node's disk replaced.

**Cause.** The mark was the only proof of a store, and a copy has it too.

**Fix.** An upload counts only if the cluster has just been found to read that very store. A worker puts a new stamp beside the one that the catalog records, the query nodes must see it, and the catalog records it. A pipeline's change is checked likewise. The options were reasoned, and the last was built:

| | verdict |
| --- | --- |
| A new mark whenever a worker starts | The first to start wins, and that may be the one that was left behind. |
| Ask the nodes, and record nothing | A cluster that is started on the old place again goes on there, without its newer files. |
| A stamp with every upload | Exact, but workers contend for one entry, and every bulk seal waits for three more requests. |
| A stamp every 3 s of uploads, which the nodes must see | Chosen. |

The manual says to stop the cluster for a move. If nodes are moved under a worker that is uploading, it notices within 6 s. The new place then lacks the stamp, so neither takes uploads until the copy is made again.

A break forgets the stamp, since the log may have lost the latest.

**Test.** `StoreClaimTest.aPlaceThatTheStoreWasCopiedFromTakesNoUploadOnceTheCopyIsInUse`, which was expected to fail, and `theWorkerThatWasLeftBehindTakesNoUploadEvenIfItIsTheFirstToStart`.

**Cost.** Every 3 s, a worker that uploads makes one entry in the log, a put, a delete and a few listings, and up to five nodes list once. An upload after 6 s without any waits for that, and fails if no node can read the store. It was not timed.
