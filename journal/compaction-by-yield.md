# Compaction by yield in bytes

## The problem

A stream of small batches was rewritten 14 to 20 times. Fresh segments were split at a sixteenth of their collection, and each group's segment under 4 MB joined every eager run, so every sixteenth rewrote the whole. Waste was counted in rows: four large rows hidden among 400 tiny ones took a node from 59% to 96% while status said `settled`. Deletes of ids that no row had were never dropped. Copies for heat decided where segments were cut, and so shredded the hottest collection.

## What changed

| change | effect |
| --- | --- |
| An eager run must come to 1.5 times its largest segment in a group, and 4 times when fresh. Fresh rows are split at a fifth of the collection, which is about when its groups are due anyway. | 300 batches of 200 rows into 80,000: 2.2 bytes written for each byte of the seals, from 14 to 20. The two were measured together. |
| Nodes report hidden bytes. | The same 30 batches of large and tiny rows leave the node at 59%. |
| The price of a rewrite follows the room: 5 bytes for each byte freed, doubling with each step to 32 at the line, and any price while writes are refused. | Not measured alone. With only two prices, a cell at 86% cannot hold a fifth of waste, so it would sit at the tight one. |
| Deletes that hide nothing are waste. | 4,000 of 600,000 such deletes are left, and writes are taken. |
| Groups follow only the copies that were asked for. | Heat recuts nothing. |

## Options that lost

These lost on paper, and were not built.

- **A credit of rewritten bytes for each byte sealed.** It bounds the amplification by construction. But it is state that a failover loses, and a ratio between a run and its largest input gives the same bound with none.
- **Only lowering the ratio, and keeping the early split.** Each group would carry about three segments, so a search of a Tidewell collection would visit some 34 where it visited 18. Keeping fresh rows in a few segments that span all shards costs searches far less.
- **Merging fresh segments in pairs,** like a binary counter. It rewrites a byte about three times on its way from 100 KB to 1.6 MB, where fours take two.

The cost is that fresh segments live longer, and a copy that is split over nodes holds them on each. They are still bounded by 2% of a node. Collections with vector graphs keep the sixteenth, because fresh vectors are scanned.

## What went wrong

The planner estimates idle deletes as a segment's deletes less the hidden rows of its neighbours. I argued that the estimate was a lower bound, so that a job must make progress. It is not, where a delete hides another delete: about 1.5% of the model-based test's seeds then compacted one segment seven times a second for ever. The surveyor now remembers a cleaning that dropped nothing. An estimate should never be the only reason that a loop ends.
