# WAKE-11: a full sleeper that was given many text fields stopped waking

**Found by** a model that tested full nodes. Rank 2. The last release does it too.

**How it showed.** An on-demand collection of 64 shards filled a node of 8 MiB, and was given 120 text fields. After one batch of 200 deletes its searches got 503, and still did two minutes later.

**Cause.** It is [MEM-32](MEM-32.md), whose fix left on-demand collections out. Each rewrite grew by an index for each added field, and so none freed what the deletes had added.

**Fix.** A sleeper takes a text or vector field, or more rows, only if it could wake with an index of each field in each segment. A wake still asks only for what it loads. The same script now has its first field refused, and empties the collection.

**Cost.** A full sleeper refuses such a field with `no_room`.

**The rest.** The room that nodes keep for a wake did not include these indexes, so a neighbour that filled the node after the fields were added brought this about again: 52 of a sleeper's 60 rewrites then lacked room. `WakeRoom` now keeps it too, also for a sleeper that a new planner knows only from the catalog. We had feared that a sleeper which got its fields from an earlier release would then fit nowhere, and have no room kept at all. So this part may be overdrawn, as its synonyms may: it stops neighbours' rows, and no wake. `WakeRoomTest.norDoesANeighbourTakeThatRoom` was the expected failure.

**Test.** `WakeRoomTest.aSleeperTakesNeitherFieldsNorRowsInTheRoomOfTheIndexesThatItsRewritesAdd` fails without the fix. `aSleeperWakesHoweverManyFieldsItHasGained` now adds its fields on a larger budget, and then wakes on the same one as before.
