# WAKE-10: Charging synonyms stopped a full sleeper from waking

**Found by** the model that fixed [HEAP-4](HEAP-4.md), as a cost of that fix. Rank 2.

**How it showed.** In a test of the planner, a sleeper had been filled to its line before synonyms were charged. Its own list, or a neighbour's, took over 2% of the node. It could not wake, and its room was no longer kept from other writes.

**Cause.** One figure said both how far a sleeper may grow and whether it may wake.

**Fix.** Synonyms are on the heap, so they stop only what would be added. Where the room for a saved sleeper overlaps them, the ledger keeps that room and lets the sleeper wake in it. No collection may grow into the overlap.

**Cost.** Such a node passes its budget by its synonyms, as it did under the last release.

**Test.** `WakeRoomTest.aSleeperThatAnEarlierReleaseFilledWakesWhateverTheSynonymsTake`, which failed before.
