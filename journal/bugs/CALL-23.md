# CALL-23: a write that got 400 cost as much as a saved one

**Found by** a model that read the write path of 0.5.0.

**Cause.** Every final refusal was fenced through the log, and the write was then sent again to find any twin that had been saved first. So a feed of bad rows used the log and the room for receipts as good rows do.

**Fix.** The fence stops a twin, which could be saved once a field has been added. A request without an `Idempotency-Key` has a key that only its node knows. If that node passed it to one worker only, there is no twin, and `ForwardedWrite` gives the refusal at once.

**What stays.** A refused write with a key of its caller's is still fenced, since another node may hold a request with that key.

| also weighed | why not |
| --- | --- |
| Keep such fences in the leader's memory, and log them before a change of the definition. | A new leader would not have them. |
| Let each change of the definition fence every key. | Good writes without tokens would get 503 after each new field. |

**Test.** `FinalRepliesTest.badWritesWithoutKeysAreNotFencedThroughTheLog`. The case before it pauses a worker, and shows that a hedged write is still fenced.
