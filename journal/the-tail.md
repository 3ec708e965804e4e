# A small write is an entry in a tail

In 0.5.0 every small write became a segment. A worker built it, the planner made a pass for it, each copy loaded and opened it, and a compaction later merged it. Offered 25,000 one-row writes a second over 1,200 collections, one cell on 32 quiet cores saved 11,229, 11,523 and 14,631 of them, with the planner's thread 98% busy at 63 to 81 µs a write. The cost was spread over all of those steps, so no tuning of one could help much.

A version is now a base of segments and a length of a tail. [The manual](../docs/tail.md) describes it. In the same runs the first form saved 19,622, 23,574 and 23,389 a second, at 38 to 48 µs of the planner's time.

The choices below were made by reasoning and with [the models](models-of-the-tail.md). The losing side of each was not built, so none has a measured gain of its own.

| choice | the other way | why |
| --- | --- | --- |
| Entries go to copies only once they are committed. | Send them beside the commit, named by their term. | That would save one commit's time of freshness. But a change number now means the same rows under every leader, and a copy can keep its tail across a failover. |
| Bases and lengths draw on one counter of versions. | A version is a pair. | Clients, cursors and `min_version` stay as they are. |
| A length has no barrier. | Pin each length as a route. | A copy can build any length that it holds again, so the base's pin is enough. An entry node then reports nothing for a write. |
| One next length at a time. | Stream entries, and promote whatever all have. | It bounds the reports by the number of collections, and needs no window. |
| A seal waits for the entries before it, and its base then includes them. | Flush before each seal. | A bulk write would wait for the store twice. |
| Entries that cannot be served become a seal. | Teach tails to wait for room. | Seals can already wait, explain themselves and merge with later deletes. |
| A checkpoint takes its entries as a cut of lines. | Wait for a flush. | A checkpoint stays one step, and works without a worker. |
| Tails stay in the catalog, on the heap. | Files on the coordinators' disks. | Snapshots and backups have them with no more code. The price is a bound of 1 GiB, and work for the collector. |

## Charging without credit

The design had the ledger grant credit ahead, so that a write causes no pass. But the planner's thread numbers each write anyway, and adding to two ledgers there is about an eighth of its work. So each write is charged directly, and there is nothing to grant, take back or count again.

The hard part is that nobody has built the write yet. The first form booked four times the lines, and checked at admission that three times that would fit. That was wrong twice. Chinese text takes fifteen times its lines. And a margin that is checked but not booked is free for the next collection to take ([TAIL-7](bugs/TAIL-7.md)). An entry is now booked at its worst until a node reports what it took.

## What went wrong

- A tail was first flushed after a minute. At one write in three seconds for each collection, that alone is 0.05 uploads a write, and 0.07 were measured. With an age of ten minutes it was still 0.053, since each gap of three seconds counted as a pause. A pause is now ten of the writers' usual gaps, and the figure is below 0.01.
- The simulator found that a full compaction which waited for a flush kept a lost index from being rebuilt, in 3 of 850 seeds. Chaos found that `explain` listed a copy's own parts, which differ between copies of one version.
- A model that aimed at the code found [six faults](bugs) that no random run had met, TAIL-3 to TAIL-8. Four were memory that a node needed and the planner had not kept. The simulator's nodes build a tail as one part of a known size, so it could not see them.

## On full nodes

`prices` with whole rows, on three nodes that began 84% full and took 1,500 writes a second, passed its guards in one run of 30 s on a busy machine. But it made 343 uploads for each 1,000 writes. Compaction lets dead rows settle at about 93% of a node, and tails may use only what is left below 94%, so each is flushed at its least size. Making compaction keener three steps earlier did not help: the nodes reached 96%, and freshness p99 was a minute. We believe that its outputs took the room, and did not trace that.

With the real mix of patches the tail gains nothing on such nodes. These are single runs of 30 s, each beside 0.5.0 on one busy machine:

| writes a second | 0.5.0: freshness p99, uploads for 1,000 | the tail |
| --- | --- | --- |
| 300 | 26 ms, 596 | 30 ms, 997 |
| 600 | 6.8 s, 505 | 33 s, 671 (6.6 s in a later run) |

At 600 both collapse into `no_room`. A patched row is charged twice beside the row that it hides, until a compaction has rewritten its segment. Neither keener compaction nor a tenth of the charge for the tail's longest line prevented that.

[Tails beside drafts](tails-beside-drafts.md) says how the old path was then removed.
