# SHARE-5: A quota refuses a pipeline's deletes of rows that exist

**Found by** a model that tested the fix of [SHARE-2](SHARE-2.md), which caused it.

**How it showed.** A collection past its quota was offered a segment of 4,000 deletes with revisions, all of rows that existed. It got 429 `over_quota` at each retry. The same lines pass through `/rows`, and so does a segment without revisions.

**Cause.** Such deletes are exempt only once a node has found their rows. It looked up the ids of lines, and never read a submitted segment.

**Fix.** If a quota or a full node refuses a seal of nothing but deletes, its node has a worker read the ids that have revisions, 8,000 rows at a time. If all have rows, it submits the seal again as exempt. Exempting all segments would let a pipeline fill its neighbours' nodes again.

**Cost.** Such a seal is verified twice. With a node or worker of the last release, the refusal stands.

**Test.** `QuotaDeletesTest.asASegmentButNotIfOneOfManyHasNoRow`, on real processes. Its first form was expected to fail.
