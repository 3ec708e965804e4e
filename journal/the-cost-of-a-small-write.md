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
