# Searching twice, and why eight times box load fails

At eight times box load, 14 to 24% of searches went unanswered while a few cores were idle, and nobody had traced it. At full size nodes used 48 cores for an aim of 35, and `feed` was far from 2,000 and 8,000 writes per CPU-second. **All three are still missed.** This is the trace of each, and what was tried. [Performance](../docs/performance.md) has the final figures.

## Why searches go unanswered

Six runs of `bench --scale 0.08 --load 8 --seed 7 --warmup 90 --seconds 33` restarted one loaded cluster on a virtual machine of 32 cores. We read each thread's time on a core, and in line for one, from `/proc`. Each row is one run, so only large differences count. About 27,900 searches a second were offered.

| | answered a second | per CPU-second | search p50, ms | small seals' p99, ms |
| --- | --- | --- | --- | --- |
| `b156049f`; the host took 2.2 cores from this run | 14,531 | 741 | 1,040 | 432 |
| **the three changes below** | 23,013 | 1,190 | 42 | 151 |
| those, and short turns for coordinators and workers' loops | 22,029 | 1,108 | 55 | 165 |
| those three, and two loops a node | 25,489 | 1,174 | 75 | 330 |
| two loops and short turns | 25,726 | 1,221 | 42 | 239 |
| four loops, a pool of four and short turns | 25,485 | 1,196 | 24 | 201 |

The first row flatters the changes, since runs of an earlier commit gave 995 to 1,166. The second spent its cores so:

| | running | waiting for a core |
| --- | --- | --- |
| nodes' event loops | 7.6 | 12.8 |
| nodes' search pools | 3.9 | 7.5 |
| nodes' links, compilers, collectors, loads and opens | 3.6 | over 3.4 |
| the generator's clients | 5.0 | 15.8 |
| its scans and the rest | 2.4 | over 0.5 |
| coordinators, and workers with the rolling rebuild | 4.2 | over 3.6 |
| idle | 5.5 | |

- **The machine is full at about 27 cores.** Over 40 threads waited while 5.5 cores were idle, and no run had under 3.9 idle. We take that for the kernel's scheduler, which stops looking for an idle core when most are busy, but did not confirm it.
- **The load needs about 31.** That is 27,900 searches at 1,200 per CPU-second, and 7.4 cores for the generator.
- **The hottest collection's nodes fall behind first.** It has a fifth of the searches. The busiest loop ran for 33 to 42% of the time and waited for 53 to 59%, so it was never idle. Its queue then fills the generator's 4,000 places, and the generator sheds searches of every collection.

More loops give that node a larger share of the machine, and cut the unanswered from 17% to 8%. But small seals then waited longer, and at a node's usual rate a second loop cost 4% more CPU. No guard was won, so nodes keep one loop for two cores. Short turns showed no gain on their own.

So the guards need a generator on another machine, or about 1,450 searches per CPU-second.

Three longer runs of the release, with another seed and on another machine, were worse: 25 to 39% unanswered, at 812 to 1,087 per CPU-second. As many cores were busy. Their threads were not traced, and we do not know how much of the difference is the code's.

## What was changed

Pairs of three-node clusters ran side by side on 8 cores, at 147 searches a second a node, for 50 s after 110. One of the two data directories cost 36% more whichever code ran on it. We guess that it had split its hottest collection, and divided that out by swapping the sides.

| change | why | gain alone |
| --- | --- | --- |
| A search's turn on the loop is 5 ms of CPU time. It was 2 ms by the clock. | A search that passes its turn starts again in the pool. On a busy machine, any wait for a core did that. | None on quiet nodes, where the pool is idle. On busy ones at twice the rate, the pool's 0.12 cores all but went, and the loops took 0.03 more. That is one pair, not swapped. |
| Loops for streams, and no pattern, on the path of every search | They had 5.5% of the searching threads' samples, since their code is never in the cache. | 3.1, 3.5 and 3.8% of the searching threads |
| The checker's scan first tests for a title's word without branches | Scans were a third of the generator. | It made 20,611 scans for 11,875, on 1.5 cores for 1.4. So it checks more, and frees nothing at this load. |

A turn also ends after 50 ms by the clock, since a search that waits for a disk uses no CPU time.

## What is left of a search

This is a profile of six nodes at full size's rate for each, before these changes. A search took their searching threads 1.1 ms, on a machine that was slow that hour.

| | share |
| --- | --- |
| the engine; its largest part, reads of mapped columns and lists, is 14 | 47% |
| HTTP: decoding, admission and encoding | 11% |
| the kernel: sockets and wake-ups | 10% |
| reading the request's JSON | 8% |
| writing the answer's | 5% |
| routing, merging, queues and other nodes' calls | 19% |

Thirty-five cores needs the searching threads to fall by a third, which is most of what lies outside the engine. Hand-written JSON could give 8%, with a second copy of the format and its checks, and was not built. `PerMethodTrapLimit=0`, and a wider type profile with more prefetching of new objects, were no better in one disturbed run.

`text` on small collections was not won back. It pays for [rows of half the size](figures-0.3.0.md#searches), which are printed from their columns: fetching and printing a page is 8% of this profile.

## Seals of 200 rows with vectors

Their JSON was past the log's limit of 64 KB, so they waited for the store, and took small seals' p99 at full size past 50 ms. The limit is now 128 KB, where the worker's small lane and the relay's single piece already ended. [On the slow store the log wins](small-seals-in-the-log.md#in-the-log-or-uploaded-first) even at 229 KB, and the bounds on the log's bytes are unchanged. This was not timed alone.

## Small seals on one machine

At a quarter of box size on 8 cores, seals of up to five rows took 12.6 / 51.7 ms at p50 / p99, in one run.

| mean ms | the quicker half | the slowest 5% |
| --- | --- | --- |
| five hops | 3.0 | 12.2 |
| the commit | 2.2 | 8.3 |
| the planner's queue | 1.3 | 7.6 |
| the client and its search | 1.4 | 10.4 |
| building, loading, opening and offering | 1.6 | 5.6 |

Every stage that wakes a thread grows alike, by three to seven times. The coordinators' loops waited for a core as long as they ran, beside a rebuild that never rests. Short turns for them gave 10.8 ms at p50 for 10.6. So 7 / 15 needs [fewer hops](the-hops-of-a-small-seal.md#hops-that-we-did-not-take-out).

## `feed`

Sixteen writers share each seal, and 256 writers nearly do, at 232 writes a seal. So the cost is a seal's. With 16 writers one woke the coordinators' threads about 75 times, over two log entries. Coordinators had 59% of the CPU, nodes 29% and the worker 12%. No Java method had over 1% by itself, and switching and waking threads had 15%.

Each trial ran beside the unchanged code on 8 cores, once, after 70 to 80 s.

| change in writes per CPU-second | 16 writers | 256 | kept |
| --- | --- | --- | --- |
| one network loop in a coordinator, for four | 0% | | no |
| short turns for coordinators and workers' loops | -3%, -4% | -4% | no |
| huge pages in every process | 0% | +1% | no |
| the JVM's usual inlining | -7% | -6% | no |
| young collections every 10 s, for 3, and no proactive old ones | +6% | +10% | no: heaps would hold three times the garbage |
| a longer wait for the answered writers, which fills each seal; two pairs in turn, after 45 s | | +2%, +7% | no: within the noise |

The aims need a quarter to a half off a seal. Only [one entry for each seal](the-hops-of-a-small-seal.md#feed) came near, with 13%, and it costs freshness.

With 256 writers the release is 9% dearer than 0.3.0, in three short pairs on 32 cores. All three roles pay more for a write, and we did not find why.
