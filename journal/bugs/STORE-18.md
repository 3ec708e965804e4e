# Five nodes without a store stopped every upload

**Found by** a model that tested the fix of [STORE-15](STORE-15.md), which caused it.

**How it showed.** Five of eleven nodes had no volume. After some 20 s every large write got 503, for good.

**Cause.** The stamp chose which five nodes were asked about the next one, and a failed turn left it as it was.

**Fix.** The nodes are spread over the list and move on with each call, and a worker asks up to three times if they decide nothing. The first fix drew them by lot, which `ArchitectureTest` forbids in the core.

**Test.** `StoreClaimTest.nodesWithoutAStoreHoldUpNoUpload` covers the worker's part. With one draw it printed "the object store is failing; see the worker's log". The planner's part has no unit test.

**Cost.** None.
