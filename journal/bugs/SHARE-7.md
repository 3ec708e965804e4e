# SHARE-7: Two of the planner's bounds let one collection take nearly all

**Found by** a model that read those bounds. Rank 2. Both showed in tests of the planner.

| bound | how it showed | fix |
| --- | --- | --- |
| The 4,096 reads that wait for a tail | One collection's listings took every place. Another's listing was then refused at once, and its status had no count of rows. | No collection may hold more places than stay free. |
| The tails' room in the log | A tail with eight drafts took 84% of it. The drafts' copies counted in the total and not in its share. | All but the first count in both, so a third stays free. |

**Cost.** While the store or the workers are down, a collection with several drafts gets `backlog` sooner. We first counted every copy, and `TailOutageTest` showed that this shortened the outage that a nightly rebuild outlasts.

**Tests.** `HeapSharesTest.listingsThatWaitForOneTailLeavePlacesForAnother` and `aTailAndItsDraftsCopiesLeaveAThirdOfTheTailsRoom`, which failed before.
