# PATCH-3: One long row sent a collection's small upserts through the store

**Found by** a model that tested as a user. Rank 2.

**How it showed.** One product of 20,000 had a description of 100 KB. Writes of 20 upserts that never named it were each built by a worker and uploaded.

**Cause.** A copy built the whole row for an upsert, and the catalog knows no ids. So each patch was charged twice the collection's largest row, and twenty of them did not fit the room for tails.

**Fix.** A buffered patch holds only what it names, and is charged only that. Its flush claims the whole rows, reckoning with each large row once, and takes only as many writes as fit. See [A small write is charged what its line says](../exact-charges.md).

**Tests.** `FlushRoomTest`.
