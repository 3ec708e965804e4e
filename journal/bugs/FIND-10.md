# FIND-10: a keyword counts towards its limit once in each segment

**Open.** **Found by** the model that fixed [FIND-9](FIND-9.md).

**How it shows.** Ninety segments each have the same 400 KB of values. A `query` in that field gets 400, and would be answered if they were one. No answer is wrong.

**Cause.** Each segment's values get an index of their own, built on the node, and the limit bounds that work and heap.

**Why it is open.** Counting each value once would let through searches whose indexes do not fit the cache, and which would time out where they now get a clear refusal. The cure is one index for all of a slice's segments, or storing the words with the segment. Neither was built.

**An attempt, undone.** c36e0029 removed the limit, and indexed the values in runs of 1 MiB. That answered the case above, and another in which a copy with one of 64 shards refuses 800 KB. But two million product names then timed out in 32 of 32 searches, where they had got a clear refusal at once. That was [FIND-9](FIND-9.md) again, and the worse of the two.

**Test.** `KeywordQueryTest.aValueThatManySegmentsHaveCountsOnce` is expected to fail.
