# SHARE-7: Two of the planner's bounds let one collection take nearly all

**Found by** a model that read those bounds. Rank 2. Both showed in tests of the planner.

| bound | how it showed | fix |
| --- | --- | --- |
| The 4,096 reads that wait for a tail | One collection's listings took every place. Another's listing was then refused at once, and its status had no count of rows. | No collection may hold more places than stay free. |
| The tails' room in the log | A tail with eight drafts took 84% of it, where half is allowed. The drafts' copies counted in the total and not in its share. | They count in both. |

**Cost.** While the store or the workers are down, a collection with drafts gets `backlog` sooner.

**Tests.** `HeapSharesTest.listingsThatWaitForOneTailLeavePlacesForAnother` and `aTailAndItsDraftsCopiesTakeHalfOfTheTailsRoom`, which failed before.
