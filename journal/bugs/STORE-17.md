# A catalog that lost its whole log never had the store's mark again

**Found by** a model that tested the operator's tools.

**How it showed.** A lone coordinator went on with `accept-loss`, and its worker ran on. Nodes that started later never learned the store, and could not put a lost file back. After a node's disk was replaced, 0 of 5,000 rows were served.

**Cause.** A worker proposed its mark once in its life.

**Fix.** It proposes it again in each term, once it has seen it in its store.

**Test.** `StoreClaimTest.aCatalogThatHasLostTheMarkIsToldItAgain`.

**Cost.** One call from each worker after a failover.
