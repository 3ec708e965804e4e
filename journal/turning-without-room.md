# Turning a version without room beside it

## The problem

Four bugs leave a collection `blocked` although nothing is wrong with its files: [ROOM-1](bugs/ROOM-1.md), [ROOM-3](bugs/ROOM-3.md), [MEM-4](bugs/MEM-4.md) and [MEM-16](bugs/MEM-16.md). Each has one step that does not fit beside the version in service. We hoped that they had one cure.

## What was built

A sleeper's changes become current in the catalog alone, and workers rewrite it in the store. The commit "Try turning a cornered collection in the store" does that for any collection whose next change has lacked room for 10 s. Its copies are let go, and load the outcome.

| case | before | with it |
| --- | --- | --- |
| MEM-4, on real processes: a node 99% full, and half of its rows deleted at random | Refused for good after 12,000 of 186,750 deletes | All were taken in 20 s. 46 searches were refused, within 2.7 s. |
| ROOM-3, on real processes: a rollback that an earlier build saved | Blocked | Served 8 s after the upgrade was finalized. No search was seen to fail. |
| MEM-16, in the planner: patched rows that would fit once stored | Blocked | No longer blocked |
| MEM-16, in the planner: an index that outgrows the node | Blocked, and served once the analyzer is set back | Still blocked, and the test of setting it back failed. |
| ROOM-1, in the planner: 36 MB of saved rows for 32 MB | Blocked, and its current version is served | Blocked, **and nothing is served** |

Three cases of `MemoryTest` also failed, with `EARLY_PROMOTION`.

## Why it lost

It forces a promotion, and the fifth promise is that a promotion without room is delayed and reported. It also lets the old version go before it knows that the outcome fits. Where that does not, a collection that was behind is now off line. Building the outcome first, as a draft, would end that danger, and would still force the promotion.

Doing the work a piece at a time does not help either. The version before a batch needs all its old rows, and the next all its new ones. Reading one of them from disk would pass the node's budget.

So these stay open. Each needs a smaller budget, an earlier release or a new analyzer, and status says what cures it.
