# WAKE-12: A neighbour's added fields took a sleeper's room

**Found by** a model that tested full nodes. Rank 2. It came with the fix of [MEM-32](MEM-32.md).

**How it showed.** Under the last release, a collection of 64 shards gained 40 text fields, and a sleeper filled the rest of a node of 16 MiB. After the upgrade every search of the sleeper got 503 `no_room`. So did one whose neighbour gained 60 fields while on demand, and was then set to `memory`.

**Cause.** A copy's share keeps room for the indexes that its segments lack, whether or not that room was ever admitted. A wake could not use it, though it was empty.

**Fix.** The ledger treats that room as it does synonyms ([WAKE-10](WAKE-10.md)). Where the room for a saved sleeper overlaps it, the sleeper may wake and be compacted in it, and no collection may grow into the overlap. This does not depend on how the fields came.

**Cost.** On such a node the neighbour has no room for those indexes, as under the last release, so it can still meet MEM-32.

**Test.** `WakeRoomTest.aSleeperWakesInTheRoomOfIndexesThatANeighbourWasNeverAdmittedFor`, which failed before.
