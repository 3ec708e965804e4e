# The cost of a small write

The target is 25,000 one-row writes a second, at 350 µs of all servers' CPU each, with freshness p99 within 100 ms. **It is missed.** [Performance](../docs/performance.md#small-writes) has the figures and the set-up. This entry says where the time goes.

Other tenants took from nothing to about 40% of the CPU that a trial asked for, and that moved the results more than any change did. Figures are of single runs of 5 to 15 s unless three are given.

## Where the time went

These are µs a write when the tail first ran, from each thread's CPU time and from JFR's CPU samples.

| threads | µs | what they do |
| --- | --- | --- |
| nodes' HTTP loops | 96 | A third of their samples are system calls, and they wake 0.6 times a write. Checking the rows is a tenth. |
| nodes' links | 88 | Builds are 28%, the rest of the view keeper 33%, and calls to the leader 27%. |
| workers | 61 | 180 flushes and 53 compactions a second |
| the leader's collector | 51 | On a heap of 1 GiB, ZGC runs almost without a break. |
| nodes' collectors | 48 | The heap is kept tight, so G1 marks again and again. Pauses are 7 to 35 ms. |
| the planner | 37 | Saving is 36%, lengths and promotions 33%, and reports 12%. No one step within them is over 13%. |
| followers | 36 | |
| the leader's wire and tracer | 32 and 15 | |

The planner's one thread is the limit: at 37 µs it is full at 27,000 writes a second. The goal of 60,000 needs 16 µs.

## Wrong guesses

**The jobs were not a herd of old tails.** `tidemark up` gives a coordinator 1 GiB, so tails have 64 MiB, and each of 1,200 was flushed at 27 KB. That is about 120 writes, and so 200 flushes a second for as long as the load lasts. With 4 GiB there were at most 80.

**Much of the p99 comes with the generator's own stalls.** It has one thread, and opens a connection, blocking, whenever none is idle. After a cold start or a hiccup it opens thousands. Its own loop stalled for 100 to 400 ms in or beside nearly every second that had an answer slower than 400 ms. Healthy seconds still had answers of 60 to 130 ms, so the servers have no margin either.

## What was kept

The first two rows are of three turns each, at 15,000 writes and 3,000 searches a second, as in [the comparison of builds](tail-on-a-copy.md). Each change was switched off alone.

| change | measure | without | with |
| --- | --- | --- | --- |
| The planner's turns are 1 ms apart for each 5,000 writes a second, up to 4 ms. | the leader's µs | 253, 229, 232 | 195, 203, 188 |
| A node gathers its writes for 1 ms for each 1,500 a second, up to 2 ms. | its link's µs | 160, 161, 160 | 145, 157, 145 |
| A tail is flushed at twice its share of the *free* room, so tails settle at half the room and not a quarter. | jobs a second | 237 | 100 to 183 |
| The last minute's totals are in arrays. | the leader's live objects | 1.06 of 2.14 million were totals | not counted |

Spacing the turns raised freshness p50 from 24 to 26 ms to 28 to 32. Gathering halved the link's wake-ups, from 0.31 to 0.14 a write. The larger share leaves less room for an outage of the store that begins under full load. The arrays made no difference to the collector's time that we could tell from noise.

## Tried and not kept

| trial | result | why it is not in |
| --- | --- | --- |
| Rounds of lengths up to 32 ms apart | The planner took 35 µs against 38, and freshness p50 was 62 ms against 42. | A collection gets a write every 48 ms, so few share a length either way. |
| Rounds at most 4 ms apart | 28 µs against 33, and 35 ms against 42 | It ran later and with fewer flushes. It deserves a fair trial. |
| A tenth of the spare builds | The links took 68 µs against 83. | See [the comparison](tail-on-a-copy.md#tried-and-left-out). |
| Coordinators with 2 or 4 GiB | The leader's collector took 7 to 22 µs, against 45 to 58. | It changes only `tidemark up`, and what every local cluster takes. |
| G1 with huge pages on coordinators, and 40 to 60% of a node's heap kept free | 369 µs against 500. The planner took 28 against 37, the leader's collector 18 against 45, and the nodes' 11 against 30. | The leader pauses for 12 to 25 ms, and a node's heap is 50 MB larger. It reverses [two decisions](collectors.md) on one noisy run. |

We did not try tracing only a sample of the writes. It could save at most the tracer's 15 µs and some collecting, and every write is promised a trace.

## A second round

We profiled with async-profiler, which sees the kernel's and the collectors' time too. The planner's profile is mostly cache misses: each write visits a collection that nothing has touched for 48 ms. The host took up to two thirds of the CPU asked for in some trials, so few gains could be timed alone. The table says which evidence each has.

| change | gain, µs a write | evidence |
| --- | --- | --- |
| `tidemark up` gives coordinators up to 4 GiB | The leader's collector went from 54 to 14, and workers from 57 to 3 until flushes begin. | one crowded run each |
| Nodes keep 40% of their heap free, not 10%. With less than the young generation, G1 marked without a break. It costs about 70 MiB under this load. | Their collectors went from 113 to 24. | the same, and the second had a ramp |
| A write asks the kernel whether other callers are still connected, and no longer wakes their event loops to find out. | With skew, the HTTP loops went from 110 to 84, and from 0.96 wake-ups to 0.63. | one quiet run each, with other changes between |
| Spare builds fall to 25 a second as a node empties. | The nodes' links went from about 75 to 55. | runs on differently loaded hosts |
| A tail keeps its entries' numbers in an array. | That search was 11% of the planner. | the profile alone |

**G1 with huge pages on coordinators was tried again, and left out.** The planner took 24 µs against 35, on a host that was quieter by about a tenth. But the leader paused for 20 ms four times a second, and coordinators for 71 ms on average under an overload of `prices`. We were missing the p99 by more than the CPU.

**The generator's first second.** Its own loop stalled for 480 to 1,200 ms at the start of every run without a ramp, while it opened 4,200 connections. The final runs shed about 13,000 writes, which is half a second's worth, and more than the 1% that the target allows. We believe that this explains the miss in writes saved and much of that in p99. No quiet run with a ramp has confirmed it.

**The roofline.** A prototype on the same log and engine took 117 µs, and we take about three times that. System calls are about 60 µs. The planner would be full at 33,000 uniform writes a second, or 44,000 skewed. Nothing large is left in the profile, so 60,000 would need a write to touch far fewer objects.

## Why `tidewell` costs more

Both releases ran side by side at half of box size, after 45 s of warm-up. These are hundredths of a core.

| | 0.5.0 | with the tail |
| --- | --- | --- |
| nodes' searching threads | 121 | 122 |
| nodes' compilers | 83 | 118 |
| nodes' opens, off the link's thread | under 3 | 11 |
| workers' long jobs | 96 | 109 |

**Wrong guess:** that searches were slower on a tail's small segments. They were not.

Two fifths of the opens' time went on the dictionary that searches for typos share, which this workload never reads. A small slice now builds it when first asked. That did not close the gap. The compilers are the largest part, probably because every node now compiles the code that builds segments. If so it should fade after a full warm-up, which was not run. The workers' part is untraced.

The median freshness is 2.7 ms worse. By the code, a copy got a seal beside its commit, and gets an entry only after it. Writes of 200 rows also wait for a node to index them, which in traces took three times as long as a worker's build and the open had.
