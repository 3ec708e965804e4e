# Five nodes without a store stopped every upload

**Found by** a model that tested the fix of [STORE-15](STORE-15.md), which caused it.

**How it showed.** Five of eleven nodes had no volume. After some 20 s every large write got 503, for good.

**Cause.** The stamp chose which five nodes were asked about the next one, and a failed turn left it as it was.

**Fix.** The nodes are drawn anew each time, and a worker draws up to three times if those that it asked decide nothing.

**Test.** `StoreClaimTest.nodesWithoutAStoreHoldUpNoUpload` covers the worker's part.

**Cost.** None.
