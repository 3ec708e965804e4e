# Work that lacks room holds nothing

## The problem

[The memory rule](one-memory-rule.md) argues that every rewrite has a next step, because the slot comes free. That is true of rewrites that shrink. One that grows stops at the line for rows, and may wait there for good. While it waited it held two things that the argument had not counted: a place among the collection's 64 outstanding outputs ([MEM-1](bugs/MEM-1.md)), and its inputs ([MEM-2](bugs/MEM-2.md)). The work that would make its room needs both.

The simulator never showed this. Its largest analyzer added 5% to an index. The real `folded` makes an index of hyphenated codes 2 to 10 times the size that `whitespace` does.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Discard whatever lacks room, as is done for compactions that nobody ordered | Nothing would be left to move shards for, or to name in status. Each gain of room would also rebuild all of thousands of indexes, to keep one. |
| Take waiting outputs out of the bound | A whole second copy of the collection would wait in the store and in the catalog, and each pass reads that list. |
| Let a compaction keep its inputs' old index settings, so that a delete always frees memory | It breaks the rule that no index of old settings comes back, on which `0 outdated` rests. It also lets no rebuild finish that could not finish without it: see below. |
| **Keep it waiting, but let it hold nothing** | Chosen. |

## The rule

An output that lacks room for good is *stuck*.

1. It holds back only more of its own kind: indexes of the same field, or ordered compactions that free nothing.
2. Our own stuck compaction is discarded once its inputs have more hidden rows than it dropped, or its indexes' settings are no longer wanted. The next try drops hidden rows, even if it is a split, which otherwise keeps them.
3. It counts as demand, so all waste on its node is compacted.
4. Its collection is `blocked`.

Each segment's rewrite has some net growth. Those that shrink are never held back, and those that grow only lead towards the final size. So a rebuild ends whenever its outcome fits.

## Wrong guesses

- **That the first script's failure after the fix was the fix's fault.** It still ended at 95%, with deleted rows in memory. The list of segments showed why: each index was ten times its old size, so a segment with a third of its rows left would still double. The outcome did not fit, and the script's author and we had both assumed that it did.
- **That deleting more rows would make that script fair.** With nine tenths deleted it passed on 0.4.0 too, so it showed nothing. Words that grow less, 1.86 times, gave a script that fails before and passes after. A first try at those still grew 4 times.
- **That a neighbour's waste needed a simulated test.** The test passed without the rule, because a node near its line compacts nearly all reported waste anyway. Demand matters only for a change that needs several steps of room, so the test is of a pipeline's.

## Left as it is

While the new settings make a segment six times larger, deletes free it only once five sixths of its rows are gone. The collection is `blocked` meanwhile, and setting the old analyzer again cures it.

`verify/spec/memory.pml` has no rewrites that grow. Only the simulator checks this rule.
