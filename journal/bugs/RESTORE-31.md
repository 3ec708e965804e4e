**Fix.** A refused restore counts as demand, as a refused write does. If each of its copies would fit its node alone and the cell has the room for all of them, the allocator takes the best way that was found as if it had been placed. Those nodes then overflow, and shed shards by the usual rule. The refusal is `backlog`, so the command asks again for up to two minutes. The room is kept for a minute after the last refusal, and a commit that finds it gone asks for it again. A restore that cannot fit gets `no_room` at once, and moves nothing.

Only one restore is made room for at a time: the one that was refused last. Two that both lack room take it from each other until one has fitted or given up.

**Tests.** In `CollectionRestoreTest`, `nodesTakeBackWhatWasDroppedAlsoOnceOthersHaveSpread` and `soDoFullNodesThatHaveSplitTheirCopies` first assert the refusal, so neither can pass by a lucky draw. The second has one copy and two. Both fail without the fix. `aRestoreThatCannotFitMovesNothing` is the other side. On three real nodes of 32 MiB that were 46 to 57% full, the command restored one shard of 17.8 MiB in 4.8 s.
