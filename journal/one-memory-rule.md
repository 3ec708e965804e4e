# One memory rule

## The problem

Ten rights and five lines had grown one fault at a time, and nobody could say on a page why a version always turns. They still left holes. An acknowledged write stayed blocked on nodes 95, 95 and 64% full, because seals were saved on the hope of moves. A new leader admitted writes against empty ledgers. A restart on smaller budgets blocked every collection.

## The rule

Three kinds of claim (kept, passing, optional) and two lines (96% for rows, 98% for deletes). [The manual](../docs/memory.md) has the argument, and `verify/spec/memory.pml` checks it in 8.1 million states. It fails without any one of nine rules.

`Right`, `Need`, `Displacement`, `PinReclaimer`, the hope of moves and its timer, the margin for rewrites that grow, the pace for silent entries and the cost terms for heat are gone. Eviction and granting are one formula, `Ledger.spare`. `Displacement` had kept a draft from returning to one node while it left another. That follows now from two other things: a kept claim is charged before it loads, and a claim that waits its turn is listed on all its nodes.

## Decisions, and what lost

**Passing claims do not stop at half of what is free.** That was the plan. But a replacement of 14% of a node, on nodes 80% full, would then take two waves of slow loads where one has room. They leave seals two steps, or half of a smaller room. With the node's loads bounded in bytes too, that replacement takes 1.1 times its slowest load, where it took 2.5 to 4.

**Demand belongs to the collection, not to the node.** Counting a refusal's missing bytes on its node is simpler. It cannot help a first batch that is larger than any node, since moving an empty shard frees nothing. So the refused segments weigh on their collection for 5 s, as if they had been saved. Remembering them also lets a retry be refused before it is built, exactly and with no estimate from the size of its JSON. An estimate would refuse deletes, whose JSON is many times their charge.

**Wrong guess: that demand should count only below 97% of the lines,** as the old hope of moves did. At full size and 93% memory, three bulk batches then lacked half a megabyte for over two minutes, beside nodes with 4 to 10 MB free. Demand now counts while the nodes have room outside their last step.

**Deletes get no exemption.** A small batch of deletes used to be saved always, and wait for its room. Now it is refused once the 2% between the lines is used, and taken again as compaction frees it. `aFullNodeCanBeEmptiedByABurstOfDeletes` therefore retries, as clients do. A blocked seal can no longer be cleared by deleting its rows, since those deletes have no room either.

**Wrong guess: that the pace for silent entries could simply go.** In `bench planner`, the two hottest collections stalled from the node's failure until its pins expired, and 256 to 377 seals were refused. A replacement that was alone had taken the seals' part of the free memory, and seals went on filling the nodes of the copies for heat. Two general rules cured it, and left 5 refused. Only a replacement that needs most of the room may take the seals' part. And a copy for heat is evicted rather than let a seal take its node's last half step.

Letting a silent entry's pins expire as soon as a seal waits would end that kind of stall for kept copies too. It was not done, because the barrier's check would have to be loosened.

## Smaller budgets

A segment that was built for a larger node enlarges the slot, which lowers both lines below the data. Splitting it grows it a little, and growth stopped at the line, so the split was discarded. Four of six shapes in `SmallerBudgetsTest` never recovered with only the split added. Three things were needed:

- The split of an oversize segment stops at no line, since it is what raises them again.
- It cuts no finer than twice the usual size. Cut by group, a collection on a 16 MB node grew by 17%, and its second copy never fitted again.
- A node that has lost its slot, and has a replacement that waits for it, gives up second copies.

All six then came to rest within 8 s. One shape that was tried is still stuck: segments of 35% of a node, with one shard each. Its copies cannot all be placed anyway, and the split would need a node that is almost empty.

## What was left

The ledger counts an object that a draft shares with its collection twice. Replacements are still charged before their download starts, so a stalled store holds memory until the claim gives it back. Fetching to disk first would end that, for a disk read and a round trip; no measurement has called for it.
