# A new cluster's slow seconds

## The problem

On `text` with 2,000 rows a shard, search p99 at 8,000 a second was 41 to 230 ms straight after the
warm-up, where release 0.1.0 (`23a9a9c`) had 11 to 43. It looked like a regression.

It did not reproduce as one. Both commits have the same slow seconds, for the same reason, and
which of them looks worse varies from run to run. The cause is known and is not fixed.

## The runs

Each is `bench/sweep tidemark 32 64000 OUT 8000` with `SEED=7 FIRST_WARMUP=45 STEP_SECONDS=10`, on six
cores of an AMD EPYC (family 26) with six more for the generator. Other work loaded the machine's
other cores unevenly. The rows' runs were interleaved, and none is left out. We logged safepoints,
each thread's CPU time and, in all but the first run of each of the first two rows, deoptimisations.
The last column is the three nodes' second compiler, during the ten timed seconds.

| | p99, ms | worst second's p99, ms | compiling, CPU-s |
| --- | --- | --- | --- |
| release 0.1.0 | 43, 6.1, 20, 21 | 202, 22, 46, 47 | 8.6, 5.5, 5.5, 6.2 |
| `fe774f9` | 34, 3.1, 42 | 109, 6, 143 | 12.5, 4.3, 6.4 |
| **with `MetaspaceSize=64m`** | 3.4, 31, 3.9 | 17, 115, 27 | 4.5, 5.9, 5.3 |
| that, and a scan with no branch for whole segments | 8.0, 43, 26 | 36, 179, 170 | 7.8, 8.1, 9.1 |
| both, and rehearsed asks | 24, 7.6 | 80, 24 | 6.5, 5.2 |
| `fe774f9`, with no speculation in the compiler | 3.1 | 5 | 2.4 |
| `fe774f9`, each node asked for status once before the load | 25 | 162 | 4.7 |
| `fe774f9`, each node asked for status every second from its start | 2.1, 4.4 | 21, 16 | 0.4, 1.6 |

## The cause

The nodes' compilers are nearly idle for the last ten seconds of the warm-up. They have compiled the
search on the assumption that branches not yet taken never will be. Then three things happen for the
first time, and each makes the JVM discard compiled code that searches use.

1. **Status is read.** The benchmark lists nodes and collections every second, but only once timing
   has begun. Those calls share HTTP admission and Jackson with searches. This is the largest part:
   with status read from the start, the nodes discarded 16 and 18 compiled methods in the timed
   seconds, against 58 to 128 with the same code or 0.1.0.
2. **Every collection is drained.** Their fresh tiers fill at the same rate, and first pass their
   limit about 2 s after this warm-up ends. The first segment that is only partly current discards the
   engine's search (`OpenSegment.isAllIn`), while the worker takes cores to compact.
3. **An entry falls behind and asks another copy.** Until then every search was served where it
   arrived, so both nodes load and interpret that path at their busiest. Its branch was first taken in
   or near most of the seconds whose p99 passed 40 ms, but not all.

In one run with 27 s of warm-up and 65 s timed, the first two came 13 s apart. Status then cost 3.3
CPU-s of compiling, and neither took a second's p99 past 10 ms. That run's p99 was 3.0 ms. Its one bad
second, at 59 ms, was a node's first ask of another copy, during the second drain.

## Wrong guesses

- **Collections.** No node paused for more than 13 ms in the ten timed seconds of any run.
  `HeapLimit` never collected.
- **The full collection for metadata.** It is real, at 39 to 299 ms, but comes 6 to 14 s after a node
  starts, and 0.1.0 has it too.
- **What changed since 0.1.0**, in heap flags, turns and search code. It has the slow seconds too.

## Options

| option | |
| --- | --- |
| `-XX:MetaspaceSize=64m` | Kept. No node then had a full collection at all. It does nothing for the slow seconds. A node's anonymous memory peaked at 199 to 226 MiB with it, and 193 to 218 without. |
| No speculation: `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` and `-UseTypeSpeculation` | Only three methods were discarded, but a node would pay for it all its life. In `bench engine`, medians of three went from 29 to 41 µs for text and price, 58 to 93 for filters, 44 to 62 for facets and 40 to 82 for sorts. Plain text went from 47 to 39. |
| Scanning runs of neighbouring shards, with no branch for a whole segment | The drain no longer discarded the engine's search, and p99 was no better. Dropped. |
| Rehearsed asks: one in 16 of a node's first 100,000 own asks is encoded and served as another node's | The first real ask still discarded code, and one of two runs still had a second at 80 ms. Dropped. |
| One status call at the start | The same methods were discarded later. The compiler's profile seems to need the calls while it is being gathered. |
| Reading status during the benchmark's warm-up | It works, but changes the measurement and not the product. A cluster whose status is read steadily from its start already gets this. |
| A lower priority for compiler threads | Not tried. A saturated node would stay slow for longer. |
