> Partly overtaken by [Searching twice](searching-twice.md): a search's turn is 5 ms of CPU time.
> Partly overtaken by [Eight times box load](eight-times-box-load.md): nodes now inline less.
> Partly overtaken by [Where a flood waits](overload.md) and [Shared limits, slow nodes and large pages](shares-and-slow-nodes.md): where searches wait, and when they are hedged.

# Which threads run a search

Early trials put one exchange at about 50 µs at modest rates on any transport, since waking threads
dominates. A light search costs a few hundred, so hops matter. Admission therefore never visits the
view keeper's thread: a route and a slice each have one atomic count, and only the last release posts
an event. A search's own state machine has no thread either. Whichever thread brings an event runs
it, unless another is already doing so.

That left the search of the slices themselves. Both ways were built:

- **Always a pool** (`e2ba3ff`). Queues are visible, so they can be shared fairly and refuse quickly.
  Each search wakes a pool thread, and then the event loop again.
- **The event loop first** (`0afc58e`), with the pool behind it.

They were measured on `text` at 2,000 searches a second on three nodes, alternately, on 32 AMD EPYC
cores that ran four such clusters at once and nothing else. The figure is all node threads but the
compilers', over 20 s after 30 s of warm-up, so it includes HTTP, loading and freeing. The engine
still read Lucene's postings then.

| | node CPU a search, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| always a pool | 624, 598, 625 | 1.4, 1.4, 1.4 | 6.8, 6.5, 9.3 |
| **the event loop first** | 456, 459, 539 | 1.0, 1.1, 1.2 | 6.6, 6.3, 16.8 |

The loop saves a quarter, about three times what the early figure for an exchange suggested. The
tails cannot be told apart. A profile of it, on a busy machine, put 51% of Java time in the engine, 15% in JSON, and
about 10% in the entry and the view keeper together.

Running everything on the loop was not built. Requests that a busy loop has not read wait in its
sockets, where nothing can refuse them, and one heavy search would hold up all its connections and
the node's heartbeats. So a loop earns half of the time that passes, and a search gets a 2 ms
deadline there. One that overruns starts again in the pool. That wastes 2 ms, but needs no estimate
of a query's cost, only a running average to keep collections of heavy searches off the loop.

## Hedging

A fixed delay would double the load just when nodes are slow because of load. So a search is hedged
early, at 50 ms, only if its node has answered nobody meanwhile, which is what a pause or a partition
looks like. Deadlines and hedges are checked by one sweep every 25 ms instead of a timer a search.
These two were chosen by reasoning.

## Compiler and young generation

From the same runs, with searches on the loop:

| flags | CPU a search, µs | compiling in three nodes' first minute, CPU-s | one node's anonymous memory, MB |
| --- | --- | --- | --- |
| **serial collector, 32 MB young** | 456, 459, 539 | 53, 55, 53 | 192, 186, 171 |
| 8 MB young | 498, 485, 587 | 52, 55, 52 | 171, 170, 146 |
| `MaxInlineLevel=6`, `InlineSmallCode=1000` | 473, 474, 567 | 35, 36, 35 | 178, 164, 159 |
| C1 only | 792, 794, 923 | 5, 5, 4 | 127, 113, 112 |

A node runs for weeks, so the steady cost decides. But compiling takes some 18 CPU-seconds a node,
against the 4 to 7 of early trials, and a short benchmark of many lightly loaded nodes measures
that as much as it measures searching.

The gap in memory between C1 and C2 suggested that the C allocator keeps the compiler's arenas. On
`tidewell` with three nodes, two minutes in, anonymous memory was 225, 256 and 226 MiB without
`TrimNativeHeapInterval=5000` and 190, 190 and 199 MiB with it, at the same CPU, so it is on.

## What a search costs outside the engine

`text` on three nodes of a busy machine, sampled with async-profiler. Shares are of the event loops' CPU.

| searches a second a node | JVM | loops' CPU a search, µs | engine | kernel | reading JSON | writing it | entry | HTTP and turns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 133 | a minute old | 1,400 | 25% | 14% | 14% | 7% | 11% | 29% |
| 133 | warm | 720 | 27% | 19% | 15% | 6% | 8% | 25% |
| 1,667 | warm | 240 | 39% | 22% | 9% | 5% | 6% | 20% |

We expected hand-offs and wake-ups to explain the low rate's cost. They do not: a search woke one
thread once, and the pool had 1% of the loops' CPU. Everything is about three times slower together,
which points to processor caches that have gone cold between searches. In the first minute the
compilers took another 1,400 µs a search. At the high rate no method outside the engine and the kernel
had over 1.4%. Forwarding and confirmations are not in this workload, and were not profiled.

So only what touches all the code was tried. Four single nodes ran side by side on the same cores of
a busy machine, each adding a setting to the one before. Figures are CPU-µs a search on the loop.

| | 130 a second, second 20 to 40 | compiling then | saturated | 130 a second, warm |
| --- | --- | --- | --- | --- |
| as it was | 1,243 | 1,355 | 109, 111 | 484, 525 |
| **no sampling for leaked buffers** | 1,229 | 1,266 | 101, 102 | 477, 510 |
| `UseTransparentHugePages` | 1,112 | 1,109 | 97, 99 | 442, 454 |
| `MaxInlineLevel=6`, `InlineSmallCode=1000` | 1,165 | 761 | 110, 113 | 462, 495 |

Huge pages took some 15 MB more a node, and the flag exists only on Linux, so they are left to
`TIDEMARK_JAVA_OPTS`. A hand-written reader of search requests could save up to a tenth, but would be
a second copy of the strict checks, and was not built.
