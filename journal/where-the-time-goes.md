# Where the time goes at full size

## The question

Before the write path is rebuilt: on 300 nodes, how does a write's time divide among its stages, how far is each from what the hardware allows, and are the machines computing or waiting meanwhile? [Earlier runs](prices-at-full-size.md) gave freshness and the planner's load, but no stages and nothing of the other machines.

One machine cannot answer that. Its cores run out before the design does, it has no network, and its collections are small enough to merge their tails. The smallest cluster that can is `examples/topologies/tidewell.json`: 39 machines of 8 cores.

## The runs

These are single runs of 0.6.0 (436dc191): `bench prices-full --seed 7011`, with 40,000 searches a second, on 300 nodes of 217 MB that were 86% full. One offered 5,000 writes a second, after 150 s of warm-up. The other offered the target's 20,000, after 30 s. Each was timed for 60 s. None of 8.1 million checked answers was wrong.

The machines are virtual, and their traffic goes through tunnels that use their own cores. **The hosts took CPU away:** about a tenth of a typical machine's time, and in the first run 40% of the leader's. So the times are pessimistic, and the second run's leader had the better host.

Stages come from the cluster's own traces of 2,400 and 2,100 random writes. Machines' time comes from `verify/bench/machine-time`, which reads the kernel's counters.

## The table

| | the limit | 5,000 offered | 20,000 offered |
| --- | --- | --- | --- |
| **Writes saved a second** | over 100,000 | 4,992 | **11,345** |
| **Freshness, p50 / p99, ms** | 11 | **197 / 4,948** | **13,763 / never** |
| Searches, p50, ms; share unanswered | 4; 0 | 7.9; 8.4% | 76; 28% |
| *A write's stages, p50 / p90 / p99, ms* | | | |
| outside the trace: waiting in the generator, refused attempts, the probe | 4.8 | 0 / 113 / 2,066 | 4,455 / 72,914 / 92,261 |
| reading and parsing it | 0.05 | 0.2 / 0.3 / 4 | 0.1 / 1.4 / 19 |
| waiting on its node for the collection's rules | 0 | 0 / 45 / 319 | 0 / 85 / 2,552 |
| between processes | 3.8 | 51 / 171 / 535 | 50 / 170 / 490 |
| waiting for the planner's thread | 0 | 26 / 142 / 713 | **1,395** / 2,836 / 3,487 |
| commits, of which it has two | 2.2 | 47 / 177 / 408 | 59 / 127 / 247 |
| behind an earlier length | 0 | 0 / 44 / 277 | 26 / 85 / 203 |
| becoming searchable on a copy | 0.02 | 21 / 75 / 245 | 27 / 77 / 216 |
| the last entry taking the offer | 0 | 0.1 / 2.5 / 51 | 0.4 / 18 / 151 |
| *The leader's machine* | | | |
| computing / kernel / disk / idle / stolen, % | | 19 / 17 / 1 / 23 / 40 | 39 / 23 / 0 / 23 / 15 |
| the planner's thread: running, and waiting for a core, % | | 48 and 15 | **82 and 16** |
| its CPU for a write, µs | 3 to 5 | 96 | 72 |
| sent, and written to disk, MB/s | 37 and 9 at 20,000 | 21 and 10 | 49 and 22 |
| *The 25 machines of nodes: median / 90th percentile / worst* | | | |
| computing, % | | 31 / 42 / 49 | 48 / 58 / 63 |
| in the kernel, which is mostly sending, % | | 13 / 15 / 16 | 21 / 23 / 24 |
| waiting for a disk, % | | 0 / 0 / 0.1 | 0 / 0.1 / 0.1 |
| stolen, % | | 11 / 27 / 45 | 8 / 18 / 34 |
| idle, median, % | | 40 | 19 |
| threads that wait for a core | 0 | 3 / 11 / 16 | **21 / 36 / 68** |
| *The nodes' cores in all* | | 75 | 113 |
| event loops: HTTP, the wire and most searches | | 36 | 47 |
| search threads | | 4 | 11 |
| the keeper, and building lengths with edits | 0.7 at 20,000 | 7 and 5.5 | 13 and 10 |
| compilers, collectors, and verifying files | | 11, 3 and 3.7 | 12, 9 and 3.3 |
| *Workers' machines: idle, median, %* | | 69 | 56 |

Loading the 20 million rows is the only phase that machines finish one by one. Half of the eight generators had loaded and settled after 153 s, and the last after 160 s, so it has no long tail.

**How the limit was counted.** On the idle cluster a round trip between machines took 1.9 ms, and a synced write 0.3 ms. A write needs half a trip to its node, half to the leader, one and a sync to commit, one to its copies and back, and half to the entries. The search that sees it needs two more. That is 5.5 trips and a sync, or 11 ms, and today's second commit adds 2.2. The limits of CPU are those of two prototypes: 14 to 18 µs on each of two copies, and 3 to 5 µs on the one thread that orders writes. A write has 467 bytes of lines, which the leader sends to two followers and two copies.

## Why the last were last

**At 5,000 a second, refusals.** The quickest nine tenths of the writes took 214 ms on average, of which 157 were between processes, in commits or in the planner's queue. All three wait for the leader, whose host took 40% of its time. The slowest hundredth took 3,469 ms, and 2,487 of that was outside the trace. The run had 13,132 refusals for `backlog`, so we take that to be their retries. Three collections had 22 of the 27 slowest writes, and one node was 98% full while the mean was 88%.

**At 20,000, the planner.** Its thread is never idle, and saves 11,345 writes a second. All others queue, first before it and then in the generators. The busiest collections were the latest. Behind it the nodes' machines are next: each has 21 threads that wait for one of its 8 cores.

**Unanswered searches** were nearly all never sent: the generator drops a search when too many of its own are under way. So some collections' searches were slow for long enough to use up that room. We did not trace which, and still believe that a hot collection lacks copies.

## What follows

Machines mostly wait for each other at 5,000, and one thread is full at 20,000. So:

1. **Take the planner off a write's way.** It costs fifteen times its limit or more, and caps the cell at 11,000 writes a second. A write also meets its queue three times, and two commits.
2. **Give the copies less to do.** The keeper and its builds take 23 cores for 11,345 writes a second, where the limit is under one. Much of the compilers' and collectors' 21 probably goes with them.
3. **Spread the room and the heat.** The tail at the lower rate is a few collections on the fullest nodes.
4. **Then the event loops.** At about 900 µs for each search they are the largest cost. Without them, these machines will not have slack at the target.

Disks, bandwidth, workers and the store are no limit.
