# A caller that hung up on each slow attempt never had one saved

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With a store that took 9 s, the Python client of 0.4.0 failed 3 of 3 writes in 20 s, which a cluster of 0.4.0 saved. [CALL-14](CALL-14.md) is the same behind a gateway.

**Cause.** Since [CALL-3](CALL-3.md) a node fences each request whose caller hangs up. That client hangs up after 2, 4 and 8 s, so each upload ended just to be refused, while a retry of the same write waited.

**Fix.** The planner notes the latest request of each write that is being uploaded (`Uploads`). When a fenced request's seal comes, it is judged with that request's token. This allows nothing new: the same rows could have been saved at that moment if the later request had been faster. A delete by filter is helped only within one call, since its matches depend on when it began.

| option | flaw |
| --- | --- |
| Fence no request that has a token | Brings CALL-3 back. |
| Fence a while after the hang-up | A timer, and the late write can come within it. |
| Let the retry join the upload in its worker | The retry may go to another worker, or the first may be the paused one. |

**Test.** `WriteUploadsTest.theFirstIsSavedForTheSecond`, and four cases beside it in which the fence must hold. The first was refused with "the attempts with this key have been fenced" without the fix.

**Cost.** Up to 16,384 notes in the leader's heap. A failover forgets them, which costs one more upload.
