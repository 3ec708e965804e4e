# `prices` at full size

## The question

How many small writes a second does one cell of 300 nodes hold beside 40,000 searches, and what gives way first?

One machine cannot answer that. At 8,000 writes a second its 32 cores are three quarters busy while the planner's thread is at 55%, so the machine runs out before the design does. Its collections also have 2 MB and [merge their tails](tails-on-full-nodes.md) in one job. At full size they have 22 MB, which is five times a node's slot, and the store is slow.

The smallest cluster that answers it is `examples/topologies/tidewell.json`: 39 machines of 8 cores.

## What it showed

This is one run of `prices-full --seed 11 --writes 5000,10000,20000 --warmup 120 --seconds 180` at 37774ca1, with a few counters added. **The hosts took 39% of the CPU that was asked for**, and the leader was profiled for part of it, so the times are pessimistic. None of 10.2 million checked answers was wrong.

| writes offered a second | freshness, ms | staleness p99 | searches' p99 | the planner's thread |
| --- | --- | --- | --- | --- |
| 5,000 | 33 / 201 | 85 | 188 | about 45% |
| 10,000 | 85 / 11,993 | 14,549 | over 1% were shed | 72% |
| 20,000 | 12,845 / never | 41,419 | over 1% were shed | 87% |

Of all writes, 0.7% were never saved, and the store took 17.6 writes for each 1,000. Nodes and workers had cores to spare.

**The planner gives way first,** at about 72 µs a write, where 20,000 a second allows 45. At 10,000 its time went on:

| | share |
| --- | --- |
| nodes' reports of tails | 24% |
| saving writes | 20% |
| passes, for 50 to 270 flushes and compactions a second | 16% |
| lengths and promotions | 14% |

With four searches for each write, both copies build nearly every length, and reported each. The planner then read every unmeasured entry again, and each was a cache miss. Three changes followed, which have not run at full size:

- A length that a search had built is reported once a second, or when it would correct the charge by much.
- A tail keeps running sums, so a report reads no entry.
- A receipt's bucket has a bit for each buffered key, so a new key scans no buffer.

**Room is uneven.** A node holds only eight copies. After loading, the mean was 85.5% and the fullest node 94.0%, which leaves its tails nothing. Refusals for `backlog` and `no_room` began at 10,000, and we believe that they came from such nodes and caused that step's p99. Nodes shed shards only above 94%, and `backlog` moves none. Placement should leave room by the rate of writes.

**Not traced:** why the generators shed 4.5% of the searches, why two collections were short of a copy at 10,000, and why one machine logged 68 failed opens. A node was 100% resident at some moment, so those probably lacked room.

## The second question

Do those three changes let the planner keep up with 20,000 writes a second, and why were searches shed? One machine cannot say, since only here does one collection get more searches than two copies can answer, and only here are the collections too large to merge their tails. The cluster is the same, for one run of rising rates.

The run was `prices-full --seed 41 --writes 5000,10000,15000,20000 --warmup 150 --seconds 400`, at 367849ef with counters added. [Performance](../docs/performance.md#small-writes) has its figures. None of 19 million answers was wrong, but 2,189 could not be judged, which fails that guard.

**The planner got cheaper:** at 10,000 its thread was 59% busy, where it had been 72%.

**Memory now gives way first.** These collections are too large to merge their tails, so waste built up, and the room for tails shrank. Flushes became smaller and more frequent, until their passes filled the planner.

| writes a second | what a flushing node kept | writes in a flush | flushes a second | passes a second | the planner's thread |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 90% | about 500 | 8 | 530 | 38% |
| 10,000 | 92% | 265 | 40 | 1,500 | 59% |
| 15,000 | 93% | 57 to 115 | 130 to 180 | 3,300 to 4,400 | 90% |

The first run's p99 at 5,000 was 201 ms, and this one's 8.5 s. Here one node was 99% full after loading, and writes got `backlog` from the first step on. We believe that they were that node's.

**Status makes an overload worse.** At 20,000, building `WriteProblems` took two to three of the leader's eight cores. We were polling the listings during the run, which may have added to that.

**Still not traced:** why searches were shed, from the first second on. We guess that hot collections find no room for extra copies.

## The third question

Does the [new choice of flushes](tails-after-a-burst.md) also hold where collections are too large to merge, and what do a killed leader and a zone that is cut off cost on 300 nodes? Nobody has put a fault on 0.6.0 at this size, and a take-over's work grows with the nodes. The cluster is the same, for one run.

It took two runs, because a mistake in our script put the first one's faults after its end. Both had counters added, saved every write, and gave no wrong answer in 24 million. [Performance](../docs/performance.md) has their figures.

**The first,** at b4120979, ran 5,000, 10,000 and 5,000 writes a second from 88% of memory. It recovered from the middle step, and passes stayed near 2,300 a second. But waste again took the tails' room: nodes kept 92%, of which tails had 1%. A flush then had 45 writes, and the store took 37 writes for each 1,000. A hot collection makes 5 MB of waste a second on a node with 20 MB free, so its writes would have to be spread over more nodes.

**The second,** at bd1d595e, ran 5,000 from 85%. A new planner began 0.9 s after the kill, and saved its first writes about 2 s later. The cut lasted 10 s. The generators could still reach that zone, and the slowest writes ended just after it healed, so they had probably waited on its nodes. Other writes went on, at 70% of the rate or more.

**Shed searches** came in stretches of half a minute, as the hot spot moves, at a steady 5,200 a second. That is the hottest collection's whole share, which supports the guess above.
