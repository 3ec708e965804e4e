# SHARE-5: A quota refuses a pipeline's deletes of rows that exist

**Found by** a model that tested the fix of [SHARE-2](SHARE-2.md), which caused it.

**How it showed.** A collection past its quota was offered a segment of 4,000 deletes with revisions, all of rows that existed. It got 429 `over_quota` at each retry. The same lines pass through `/rows`, and so does a segment without revisions.

**Cause.** Such deletes are exempt only once a node has found their rows. It looks up the ids of lines, and never reads a submitted segment.

**Still open.** The cure is to read a refused segment's ids from the store, and look those up too. Exempting all segments would let a pipeline fill its neighbours' nodes again, which is worse than a refusal that loses nothing.

**Test.** `QuotaDeletesTest.asASegment` is expected to fail.
