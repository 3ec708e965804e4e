# Why `tidewell` was dearer and less fresh than in 0.5.0

Timed in turn, 0.6.0 answered 514, 519 and 507 searches for each CPU-second, against 530, 558 and 534. Its median freshness was 10.8 ms against 8.7. [Performance](../docs/performance.md#against-050) has the figures after the changes below.

These were the runs before them. [The baseline](baseline.md) had only 40 s of warm-up and 40 s timed, which overstates its cost.

| | the baseline | 0.5.0 | 0.6.0 | target |
|---|---|---|---|---|
| freshness p50 | 25.7, 27.0, 28.2 | 8.9, 8.5, 8.7 | 10.6, 10.9, 10.9 | no worse: **missed** |
| freshness p99 | 61, 154, 125 | 34, 23, 56 | 33, 28, 58 | no worse: **missed** twice |
| searches' p99 | 8.8, 9.4, 13.2 | 6.1, 6.4, 6.5 | 5.7, 6.0, 6.1 | 50: met |
| searches for each CPU-second of all servers | 336, 328, 299 | 530, 558, 534 | 514, 519, 507 | within 5%: **missed** twice |

## Where the CPU went

Both releases ran `bench tidewell --scale 0.02 --seed 7 --warmup 100 --seconds 60` under async-profiler, once each, on a crowded machine. They rebuilt 306 and 297 indexes. These are thousandths of a core.

| threads | 0.5.0 | 0.6.0 | cause |
| --- | --- | --- | --- |
| the worker's long jobs | 830 | 1,099 | A text index's guides. Nearly half of their time was one pass over all rows for each prefix list. |
| the nodes' compilers | 157 | 253 | Each node now compiles the code that builds segments. In a later run they compiled 538 methods in the timed minute, and none took over 6%. |
| the nodes' links and opens | 226 | 315 | A copy builds and opens each length, and opens again after a change of its base. |
| the nodes' searches | 773 | 809 | The two profiles have the same shape. |
| the coordinators | 978 | 1,088 | No one cause. Every step of a commit was dearer, unchanged ones too, so much of it is the machine. |

**Wrong guess:** that a commit had become slower. The traces give 2.0 ms of commits to a quick write in 0.5.0, and 3.9 in 0.6.0, because it now waits for two. A seal went to its copies beside its commit. [An entry goes only after it](the-tail.md), and its promotion is the second.

## What each change gained

The first rows time one thread that rebuilds the titles of 12,000 rows, with each of two analyzers in turn. Each is the tenth percentile of 500 turns' CPU time, and the builds ran side by side. The index's bytes are the same. In an earlier trial 0.5.0 took 11.0 ms, and the unchanged 0.6.0 took 13.3.

| change | without | with |
| --- | --- | --- |
| A prefix list notes the rows that repeat a term, and reads no others. | 12.7 ms | 10.7 |
| A row that is stored as the numbers of its words is indexed from those numbers. | 10.7 ms, and 16.4 at the median | 11.1, and 14.9 |
| Such a word is no longer hashed as a phrase too, and the table of terms is sized once. | 11.1 ms | 8.4 |
| A summary counts terms in `Distinct`, and not in Lucene's table. | 5.6 ms for eight segments | 4.0 |

The rest were not timed alone, since the machine's load changed every figure by more than they could. The table gives what each removed from a profile or a trace.

| change | what it removed |
| --- | --- |
| A copy reports a length before it builds it in spare time, so the build runs beside the promotion's commit. Its size follows in a second report. | the build's part of 1.6 ms |
| An idle planner sends its own few outputs. | four wake-ups on a write's way |
| A request is parsed twice only if it is long or has an escape. | 1.7% of the searching threads |
| A trace's spans are in two arrays. | about ten objects for each of 32,768 traces. The leader's collector was no cheaper that we could tell. |

## What is left

These are the means of the three later runs at box size, in thousandths of a core. Their seeds were new, so only the gaps compare with the earlier runs. That in cost fell from 5.1% to 1.4%, and that in median freshness from 2.1 ms to 1.0.

| threads | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| the nodes' searches | 2,466 | 2,385 |
| the nodes' compilers | 570 | 683 |
| the nodes' links and opens | 411 | 521 |
| the workers | 2,059 | 1,951 |
| the coordinators | 1,178 | 1,202 |

A write of a few rows spends 4.8 ms in commits against 2.7, and 1.6 ms on the network against 2.9. It also waits 0.4 ms on average for its collection's definition, which each of 24 nodes must now ask for.

Whole runs, with their loading, warm-up and generator, took 5.9% more CPU. We did not trace that.

## Not built

Sending entries beside their commit would take the first commit off the path again. But a node that has not heard of a failover could then hold other rows under a change number that the next leader serves. That needs a new rule and a new model.

## Small writes

We profiled 10,000 uniform one-row writes a second, on a machine with four times as much work as cores. The profile is as flat as [before](the-cost-of-a-small-write.md).

| | share of all servers' CPU |
| --- | --- |
| the nodes' HTTP loops, of which half is sockets, wake-ups and HTTP's framing | 19% |
| the nodes' links | 16% |
| the coordinators' collector, with its barriers on other threads | 15% |
| the planner | 9% |
| building tails, partly on the links | 5% |
| applying the log | 5% |
| the nodes' collector, and the tracer | 4% each |

**Tried and left out**, in one run:

- Coordinators collected every 8 s in place of 3, and promoted whatever survived. The collector's share of their CPU fell from 30% and 27% in two runs to 21%, which is 3 to 4% of a write. But the leader's heap peaked at 2.4 GB against 1.8, and we could not run it for long or at the full rate.
- Nodes promoted after one collection in place of three. Their collector took 25 µs a write against 26, and paused as long.
- A SHA-256 for each thread would save 0.4%, but the core may not know of threads.
