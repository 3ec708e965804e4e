# What broke at 300 and at 1,000 nodes

The figures of the runs that count are in `docs/performance.md`. This is how it got there.

## 300 nodes

**Listing.** While 1,200 collections were loading, eight generators each listed them twice a second. That was 59% of the planner's samples, because a status planned the collection's jobs to learn whether it had any. The answer is now kept until something happens to the collection.

**The first full load collapsed.** The nodes had 216 cores, six cold JVMs to a machine of four. One generator had 218,708 of its 324,675 searches unanswered, and freshness p50 was 24 s. No answer was wrong, and the cluster settled by itself. Four causes fed each other:

| cause | how it showed | change |
| --- | --- | --- |
| Heartbeats shared an event loop with searches | 53 busy nodes were taken for dead | The coordinators' link has a loop of its own |
| Heat counted only time in the engine | The busiest node reported a load of 0.10 on a machine with no idle time | Each search adds 200 µs, and a hot collection gets all the copies that it needs at once, not half as many again every 3 s |
| Shards with no live copy were moved after 3 s, to wherever a sliver of room was | 2,487 copies became 3,628, and stayed so | No such moves while many nodes are silent |
| Nothing put a split copy together again | The same | `Packer`, which took the 3,628 to 2,615 in under two minutes |

With those changes on the same cores, all 300 nodes were up at the end, but a quarter of one generator's searches still went unanswered around a hot collection. The run that counts had 504 cores, of which the nodes used 65 on average.

Wrong guess: that 216 cores were ample, since the average need is under a third of that. The need is set by the hottest collection. It takes 13% of all searches, moves without warning, and has only its two nodes until more copies load. The fair turns in `overload.md` came after these runs and have not been tried at this size.

**Freshness missed.** Saving took 1,044 of the 1,229 ms at p99. The workers were mostly idle, and during loading their threads were nearly all found waiting on the store, whose one metadata server was half busy. With the same workers and five times the seals on nine MinIO servers, saving took 111 ms at p99. That points at the store, but those seals were tiny, and the store was not timed alone.

What was done about the hot collection and the zone is in `hot-collections.md` and `zones.md`.

## Where one group saturates

| seals a second | planner's thread | saved a second |
| --- | --- | --- |
| 400, collections of about 25 segments, with rebuilds | 54% | all |
| 1,000, tiny collections | 42% | all |
| 2,000 | 56% | all |
| 3,000 | 91% | 98% of them |
| 4,000 | 89% | about 1,300 by the end |

The profile is flat. At 400 seals a second the largest parts were the barrier (a fifth of the planner's samples), choosing jobs (a sixth) and the ledger (a tenth).

Throughput falls past the knee, for two reasons.

1. The planner went on taking seals while reports waited behind them. It now refuses seals when 2,048 events wait. In one run each at 4,000 a second, one generator's failed searches went from over 600 to none, and its batches saved but not yet served from 2,238 to 49. The rate saved barely changed, and the second run's hottest generator started late, so the comparison is rough.
2. The hottest collection takes 400 seals a second, each a segment. Once gathers fall behind, every pass over that collection costs more, and they fall further behind. After a failover at 2,000 seals a second, one collection had 2,113 segments and had been split over twelve nodes by their charge alone.

## Not built

The growth target needs 8,000 seals a second with half to spare, and one group gives a quarter of that. The design's answer is cells behind one address. They came later: see `cells.md`.

Two things should come first, since cells would not help one hot collection. Concurrent small writes should share a segment, which `receipts-and-epochs.md` wrongly judged not worth it. And a collection's seals should be pushed back while hundreds of its segments wait to be gathered.
