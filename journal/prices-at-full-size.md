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
