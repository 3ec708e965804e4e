# ROW-42: a draft that lacked memory took no delete by filter

**Found by** a model that checked recorded histories, while 0.5.0 was being made.

**How it showed.** A draft did not fit beside its collection. The delete by filter that would have made it fit got 503, "shard 0 has no copy that is ready", for good. The same deletes by id were taken.

**Cause.** It first searches the draft, which no node holds.

**Fix.** If the draft is blocked for memory, the delete is saved with its filter alone, and a worker finds its matches in the store. That job existed already, for a delete whose search had seen a trail that was then lifted off. To answer `no_room` was weighed, but the manual says that such a draft takes writes.

**Test.** `TightDraftTest`, with an empty draft and a following copy. Without the fix it got that 503.

**Cost.** Each such delete is a job that reads the whole draft, and the draft's later writes are served only after it.
