# Work that lacks room holds nothing

## The problem

[The memory rule](one-memory-rule.md) argues that every rewrite has a next step, because the slot comes free. That is true of rewrites that shrink. One that grows stops at the line for rows, and may wait there for good. While it waited it held two things that the argument had not counted: a place among the collection's 64 outstanding outputs ([MEM-1](bugs/MEM-1.md)), and its inputs ([MEM-2](bugs/MEM-2.md)). The work that would make its room needs both.

The simulator never showed this. Its largest analyzer added 5% to an index. The real `folded` makes an index of hyphenated codes 2 to 10 times the size that `whitespace` does.

## Options

The first two were rejected by reasoning. The last two were built.

| option | verdict |
| --- | --- |
| Discard whatever lacks room, as is done for compactions that nobody ordered | Nothing would be left to move shards for, or to name in status. Each gain of room would also rebuild all of thousands of indexes, to keep one. |
| Take waiting outputs out of the bound | A whole second copy of the collection would wait in the store and in the catalog, and each pass reads that list. |
| **Keep it waiting, but let it hold nothing** | Chosen, and not enough by itself. |
| **Let a compaction keep its inputs' old index settings** | Rejected at first, and added once a tester had broken the fix. |

## The rule

An output that lacks room for good is *stuck*.

1. It holds back only more of its own kind: indexes of the same field, or ordered compactions that free nothing.
2. Our own stuck compaction is discarded once its inputs have more hidden rows than it dropped, or its indexes' settings are no longer wanted. The next try drops hidden rows, even if it is a split, which otherwise keeps them.
3. It counts as demand, so all waste on its node is compacted.
4. Its collection is `blocked`.
5. Meanwhile compactions keep their inputs' index settings, and join only segments that agree in them. The catalog takes an outdated index only if an input has those settings now, so none comes back after `0 outdated`.

Dropping rows then always shrinks a segment, and is never held back. The new indexes only lead towards the final size. So a rebuild ends whenever its outcome fits.

## Wrong guesses

- **That the fifth rule was not needed.** We argued that each segment's rewrite has a net growth, that those which shrink go first, and so that any outcome which fits is reached. That leaves out the deletes. A model that was asked to break the fix deleted rows with UUIDs under settings that take six times the room. No rewrite shrank until five sixths of a segment had gone, and the deletes had filled their 2% after 38,000 of 67,000. We had seen that case while designing, and had left it because setting the analyzer back cures it. But status advises deleting rows, so that must work.
- **That the first script's failure after the fix was the fix's fault.** It still ended at 95%, with deleted rows in memory. The list of segments showed why: each index was ten times its old size, so a segment with a third of its rows left would still double. The outcome did not fit, and the script's author and we had both assumed that it did.
- **That deleting more rows would make that script fair.** With nine tenths deleted it passed on 0.4.0 too, so it showed nothing. Words that grow less, 1.86 times, gave a script that fails before and passes after. A first try at those still grew 4 times.
- **That a neighbour's waste needed a simulated test.** The test passed without the rule, because a node near its line compacts nearly all reported waste anyway. Demand matters only for a change that needs several steps of room, so the test is of a pipeline's.

## Left as it is

A blocked rebuild takes the room that deletes free, up to the line for rows. New rows are refused until it fits or the old settings are back.

`verify/spec/memory.pml` has stuck swaps and a stuck ordered compaction, and fails without the first rule or the second. The other three are left to other tests. `CompactionPolicyTest`'s two cases, for the split that drops rows and for demand, were later seen to fail with those rules taken out.
