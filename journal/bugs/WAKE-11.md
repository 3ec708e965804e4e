# WAKE-11: a full sleeper that was given many text fields stopped waking

**Found by** a model that tested full nodes. Rank 2. The last release does it too.

**How it showed.** An on-demand collection of 64 shards filled a node of 8 MiB, and was given 120 text fields. After one batch of 200 deletes its searches got 503, and still did two minutes later.

**Cause.** It is [MEM-32](MEM-32.md), whose fix left on-demand collections out. Each rewrite grew by an index for each added field, and so none freed what the deletes had added.

**Fix.** A sleeper takes a text or vector field, or more rows, only if it could wake with an index of each field in each segment. A wake still asks only for what it loads. The same script now has its first field refused, and empties the collection.

**Cost.** A full sleeper refuses such a field with `no_room`.

**What is still open.** The room that nodes keep for a wake does not include these indexes. So a neighbour that fills the node after the fields were added still brings this about. A model that tested the fix saw that once on real processes, and did not repeat it. `WakeRoomTest.norDoesANeighbourTakeThatRoom` is expected to fail. It shows that 52 of a sleeper's 60 rewrites then lack room, and not the failed wake. It passes without the neighbour's rows, and without the fields. Keeping that room too was not tried: a sleeper that got its fields from an earlier release might then fit nowhere, and have no room kept at all.

**Test.** `WakeRoomTest.aSleeperTakesNeitherFieldsNorRowsInTheRoomOfTheIndexesThatItsRewritesAdd` fails without the fix. `aSleeperWakesHoweverManyFieldsItHasGained` now adds its fields on a larger budget, and then wakes on the same one as before.
