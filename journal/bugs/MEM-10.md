# Searches go unanswered beside pinned readers on full nodes

**Found by** [the drills](../headroom.md#the-last-runs), and by models that tested pinned cursors.

**How it showed.** `bench storefront` left 5,965 of 833,361 searches unanswered. Elsewhere a tenth of the pinned readers of full nodes did not finish. No answer was wrong.

**Cause.** Not traced.

**Open.** It has yet to be told whether this breaks a promise, or is only a lack of speed.

**Test.** `FloodTest.pinnedReadersOfAFullNodeGetEveryPageBesideACompaction` is marked as a race. **It passed in its first run,** so it is not known to show this bug.
