# A full node can be emptied

## The problem

[The memory rule](one-memory-rule.md) keeps 2% of each node for deletes, and argues that compaction gives it back. That took four things for granted.

| taken for granted | but | rule |
| --- | --- | --- |
| A delete frees more than it takes. | One with a revision stays for a day ([MEM-3](bugs/MEM-3.md)). | What may stay stops at 97%. |
| All that is saved fits. | A budget can shrink ([MEM-4](bugs/MEM-4.md)). | Deletes are weighed against what can load, and what is owed stops at 97%. |
| Compaction hears of the rows that deletes hide. | Nodes reported a segment once a thirty-second of it was hidden. Deletes of rows as small as themselves fill 2% first. | A node also reports a segment's first hidden row. That makes it due only while deletes are refused. |
| The slot can be had. | A segment of 35% leaves none on a node that is 70% full ([MEM-8](bugs/MEM-8.md)). | Deletes then go on to the usual 98%. |

## Options for tombstones

The last was built, and later the second for a batch that the last refuses ([MEM-3](bugs/MEM-3.md)).

| option | verdict |
| --- | --- |
| Stop them with the rows, at 96% | A feed that always sends revisions could not empty a full node. |
| Ask the nodes which ids exist | It would tell a delete that frees from one that does not. But it puts a search before a write, and a batch with both kinds would still need a bound. |
| Forget tombstones early | A late write would bring its row back. |
| **Half of the room** | Chosen. The other half always comes free, and through it a plain delete or a filter makes room for the feed. |

## Options for debts

Saved rows could always stop at 97%. But a merge of waiting seals can join rows below 96% with deletes up to 98%, and that seal would never load. So they stop there only while the node is in debt: from when more than 98% is saved until 97% is. A new leader that begins between the two does not know of the debt.

A collection's own deletes wait behind its seal that lacks room. They are taken, since a merge may cancel that seal's rows. They count against each other, so they are bounded, and not against other collections' deletes, which can help at once. Serving them ahead of the seal would show a version that was never written.

## Wrong guesses

- **That an only copy should take any room there is.** Deletes in one collection made room for another's only copy, which loaded at 99.4%. No compaction fitted after that, and the deletes stopped half way. Such a copy now stops at 97% if deletes are what makes its room.
- **That the first hidden row could be reported like any other waste.** Three tests showed that it was then due under every refused write. It is now a report of no rows, which only the last resort heeds.
- **That a segment of deletes needs cleaning only once.** One that had been rewritten in vain was never tried again, though the rows that it hid had gone since.

## Left as it is

A smaller budget can leave a node's only copies at over 98%. They are served, and no compaction is sure to fit. Deletes get half of what is free, which [may not be enough](bugs/MEM-4.md).
