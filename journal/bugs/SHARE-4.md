# SHARE-4: A tenant who knew a writer's name got that writer refused

**Found by** a model that tested limits and floods.

**How it showed.** After two writes to `mine` with huge numbers under another writer's name, that writer's new writes to `shop` got 410.

**Cause.** A writer had one window and one floor for all collections, and anyone could use any name.

**Fix.** A node marks a request that chose its own key and whose access token covers only some collections. Its numbers then have a window and a floor within the collection that it writes to. Every write is checked against both floors, so a late twin is refused whichever token it came with. This waits for feature level 2, since an older leader would not look for the second floor.

A floor for each collection for every writer would be simpler. But nodes and feeders write to thousands of collections, and would leave about a receipt for each write.

**Cost.** A client with such a token leaves up to two receipts a minute in each collection that it writes to. Each numbered write takes one more look-up.

**Tests.** `NumberedWritesTest.aTenantWhoKnowsAWritersNameReachesOnlyItsOwnCollection`, and the two tests after it.
