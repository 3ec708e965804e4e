# Collectors, pauses and who goes first

## The problem

At 300 nodes, the nodes made 139 full collections of 176 ms in one run. We blamed `HeapLimit`, which calls `System.gc()`, and set out to size the heap and delete it. Workers and coordinators paused too, and control threads waited for cores behind searches.

Unless it says otherwise, each figure is one run of `tidewell --scale 0.1` on virtual machines of 8 cores, with 150 s of warm-up and 60 s timed. The nodes' CPU differed by up to a fifth between like runs, so small differences in it mean nothing.

## The full collections were not ours

**Wrong guess.** With `HeapLimit` deleted, 30 nodes still made 13 full collections in the minute, against 15 and 17 with it. The JVM's log gave the cause of all 53 that we looked at as `CodeCache GC Threshold`. After each 36 MB of compiled code the JVM clears its code cache, and the serial collector can do that only in a full collection. The live heap was 20 MB.

`SweeperThreshold=50` moves that to 120 MB. Full collections fell to 1 in that minute, and to 5 in five minutes on 144 nodes.

## A node's collector

| | nodes' cores | young pauses, ms: p50 / p99 | other pauses | anonymous MiB: median / most |
| --- | --- | --- | --- | --- |
| serial, as it was | 5.8 | 4.2 / 10 | 15 of 142 ms | 227 / 259 |
| G1 with a heap of 128 MB at first, no `HeapLimit` | 6.0 | 4.6 / 17 | 3 of 31 ms | 283 / 317 |
| G1 with 64 MB at first, no `HeapLimit` | 6.3 | 4.9 / 19 | 9 of 25 ms | 238 / **570** |
| ZGC with a soft limit of 192 MB | 7.6 | under 4 | | not measured |

G1 without `HeapLimit` keeps what a burst made it take. One node's heap grew to 430 MB while the rows were loaded, and stayed so, because G1 shrinks only after marking, and marks only when the larger heap fills. Its periodic collections come only when there is no other, so never under load.

The two finalists then ran side by side at full size, each with `HeapLimit`, on alternate machines for five minutes. Under G1 its collections were concurrent.

| | nodes | cores | searches a second | young pauses, ms: p50 / p99 / most | other pauses over 10 ms | paused in all, s | anonymous MiB: median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **serial** | 144 | 33.7 | 22,529 | 4.2 / 17 / 48 | 5, up to 239 ms | 131 | 239 |
| G1 | 156 | 33.5 | 22,702 | 4.7 / 30 / 234 | 64 remarks, up to 145 ms | 62 | 274 |

G1 pauses half as long in all, but its long pauses are no shorter and more frequent, and it takes 35 MiB more of an allowance of 300. So nodes kept the serial collector at first.

## Deleting `HeapLimit`

No `-Xmx` can replace it. The serial collector fills any heap with old garbage before it collects, and so does the parallel one: a program with 30 MB live grew to 1,490 MB of 1,500 under either. A heap small enough for the allowance would end a node whose requests and charged objects passed it for a moment.

G1 had kept what a burst took because it grows the heap to save time, and its young generation with it. So we fixed the young generation at 48 MB and forbade that growth. The heap now grows only when it is full, a full heap starts a marking, and a marking shrinks it.

These are three runs each of `bench --scale 0.02 --load 2 --seed 7`, with 45 s of warm-up and 45 s timed, on one virtual machine of 8 cores. It slowed by a few percent as they went, and the serial runs were on the whole earlier.

| | serial, with `HeapLimit` | **G1** |
| --- | --- | --- |
| young pauses, ms: p50 | 4.3, 4.5, 4.7 | 5.3, 4.8, 5.1 |
| six nodes' pauses in 50 s, ms | 1,274, 1,342, 1,396 | 838, 778, 849 |
| nodes' cores | 1.91, 1.98, 2.02 | 2.11, 2.03, 2.04 |
| search p99, ms | 8.8, 8.4, 9.9 | 10.9, 10.4, 10.7 |
| freshness p99, ms | 63, 59, 56 | 59, 69, 64 |
| most RSS, MiB | 412, 409, 406 | 450, 449, 451 |

**G1 is not free:** about 5% more CPU, 1.5 ms on a search's p99, and 40 MiB. In return no node stops for a full collection, and no search waits for one. A marking still pauses to walk the compiled code, for 60 ms with one thread on that machine. In a soak it came every three minutes.

In that soak of 12 minutes, a node used at most 241 MiB of its allowance of 300. The machine was overloaded, and the run failed its two guards on searches and two on growth, of segments and of the catalog.

**Neither collector always keeps to 650 MiB** under [floods of large searches](pins-on-disk.md#floods-of-large-searches) on that machine, which is quicker than the one where that figure was set. The entry's heap holds up to 300 MB just after a marking. G1 adds up to 200 MB of large arrays, which bypass the young generation and start no collection while a marking or its mixed collections are under way. The cure would be to bound what those searches allocate, and was not built.

| | the larger node's peak, MiB |
| --- | --- |
| serial, with `HeapLimit` | **671**, 620, **684** |
| G1 | 554, 541, **681** |
| G1 with regions of 4 MB; of 8 MB | 576; **664** |
| G1 with a young generation of 32 MB, and one mixed collection | 615, **667**, 603 |

| also tried, one run each | young pauses, ms: p50 | |
| --- | --- | --- |
| one thread for pauses, not two | 6.9 | |
| promoting after one collection, not three, with one thread | 5.2 | It marked within two minutes. |
| promoting after up to 15, with larger survivor spaces | 8.8, against 5.4 and 6.0 in runs near it | It promotes a third as much, but pauses five times as long as the rarer markings save. |

## Workers and coordinators

| pauses, ms | worker | coordinator | followers' cores |
| --- | --- | --- | --- |
| G1 with a goal of 20 ms | 51 of 23 at the median, up to 73 | 68 of 5, up to 16 | 0.17 |
| **ZGC** | up to 3.4; up to 172 while [fresh memory stalled the machine](many-machines-launcher.md#the-first-runs-timed-the-virtual-machines) | under 2 | 0.19 |
| Shenandoah, generational | up to 14 | under 2 | 0.27 |

Every seal passes through both, so both have ZGC. It costs memory: left alone it filled a worker's 8 GB before each collection, so young collections now come every 3 s. Its heap counts as shared memory in `/proc`, and the benchmark adds that to anonymous memory. A soak of 30 minutes at a quarter of box size passed its 26 guards with these flags.

## Who goes first

A thread that wakes can wait for a core behind a search, although its machine is half idle. At full size the nodes' link threads, which load and report seals, waited 1.4 s for every 2.3 s that they ran.

Only a privileged process can raise a priority. Lowering the others' is allowed, but a thread's children inherit that for good, and pools start their threads from whichever thread needs one. Linux 6.12 lets any thread ask for *shorter turns*, which then interrupt longer ones. We set 0.2 ms on the link threads of one zone:

| waiting for each second of running | link threads | searching threads | ratio |
| --- | --- | --- | --- |
| 17 machines without, median | 0.57 | 0.22 | 2.3 |
| **8 machines with**, median | 0.20 | 0.17 | 1.1 |

So `Urgency` does that for each process's link thread and for the planner. Its effect on freshness was not timed alone. The reverse, turns of 20 ms for a worker's compactions, did nothing for its seals' threads in two trials.

## The compilers and huge pages

| change on nodes | effect | kept |
| --- | --- | --- |
| The second compiler after 1,000 calls, not 5,000 | The link threads took 0.46 and 0.53 cores for 0.63 and 0.65. The compiler took 0.07 to 0.1 more. | yes |
| Transparent huge pages | The searching threads took 5% less. At a quarter of the box and eight times its load, searches per CPU-second went from 1,246 to 1,349 on one machine, and from 788 to 761 on a slower one. | on Linux |
| The JVM's usual inlining | The searching threads took 12% less, and the compiler 2.2 cores for 0.7. At eight times load, 1,191 for 1,349. | no |

## What is left of a search's cost

A search takes a node's network thread about 0.8 to 1 ms at full size, where each node gets 150 a second, and [0.1 to 0.24 ms](search-threads.md#what-a-search-costs-outside-the-engine) when it is busy. The profile is flat:

| | share |
| --- | --- |
| the engine | 41% |
| reading the request's JSON | 10% |
| writing the answer to the socket | 9% |
| routing and pins | 9% |
| reading and admitting HTTP | 9% |
| the loop, its wake-ups and its reads | 11% |
| writing the answer's JSON | 5% |
| compiling the query, merging, other nodes' calls | 6% |

Under 3% of samples were in code that the second compiler had not reached. We put the rest down to cold caches, with 12 JVMs on 8 virtual cores, but could not count misses there. Hand-written JSON might save a tenth, at the price of a second copy of the strict checks, and was not built. Nothing here reaches 35 cores: the engine alone takes over 20.
