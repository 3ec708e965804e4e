# The price of a wake-up

`feed` was far from 2,000 and 8,000 writes per CPU-second, and seemed 9% worse than 0.3.0 with 256 writers. Nodes used 48 to 60 cores at full size for an aim of 35. `text` had not been timed since 0.3.0, nor `large` on this release. **All four are missed.** This is the trace of each, and what was tried. [Performance](../docs/performance.md) has the final figures. It follows [Searching twice](searching-twice.md).

## Method

The trials ran on two virtual machines of 8 AMD EPYC cores. **The same build gave 11,219 writes per CPU-second with 256 writers on one, and 4,617 to 6,067 on the other**, though the runs were not alike in length or company. The slower one also drifted by a third within minutes. So two builds always ran side by side on one machine, and only the ratio within a pair counts. Profiles are async-profiler's, of every process.

## The roofline of a small write

With 16 writers a seal has 16 writes, so the target allows a seal 8 ms of CPU. It took 12 to 14 on the slower machine.

| for each seal | wake-ups, from a sample of 2 s | share of CPU |
| --- | --- | --- |
| the leader's planner, courier, network threads and log | about 36 | 33% |
| the two followers | about 22 | 22% |
| three nodes; the two copies' new version is nearly half of that | 11 | 33% |
| the worker, with compaction | 6 | 13% |

**Even an empty wake-up costs about 100 µs there.** A follower's thread that only completes a reply used 105 µs each time. The kernel had 32% of all samples, the coordinators' and workers' collector 6%, the compilers 6% and the codec 7%. No Java method had 1%.

Seventy-five wake-ups are thus 7.5 ms before any work. The design needs about 25 by our estimate: the hops of the answer and of the version, and two entries that are each synced twice. The rest are hand-offs inside Ratis, [which we keep](one-commit.md#what-is-left-and-why), and to and from the planner's thread.

## What was tried on `feed`

| change | gain alone, with 16 writers | kept |
| --- | --- | --- |
| The codec goes through two shared methods, and takes a record apart with one call | 4%, one pair | yes |
| A coordinator tenures objects after one young collection, not up to 15 | 4%, one pair | yes |
| A snapshot does not try to compress receipts | Not timed alone. With 256 writers, deflating had 9% of all samples. | yes |
| The spare follower gets its entries every 20 ms, not every 4 | 1, 1, 7 and 9%. Saving's p99 was up to 9% worse, and freshness p99 in three pairs of the four. | no |
| A seal of four or more writes waits until the last version is 10 ms old | -1%, and freshness p50 went from 8.3 to 12.4 ms | no |
| Such a seal waits for the next, and they share a version | 14% over the row above, with freshness p50 of 15.6 ms | no |

The first way to share versions was a wrong guess. Choosing a version by a timer takes a log entry of its own, which ate the saving. The second works, but nearly doubles freshness, which matters more than cost.

The first four rows together gained 11% and 8% with 16 writers, and 7% and 9% with 256, in two pairs. The three that were kept were not timed together.

**The loss against 0.3.0 with 256 writers did not show in longer runs.** After 70 s, and before these changes, 0.4.0 gave 11,219 for 10,066, and 1,343 for 1,237 with 16 writers. Those are single runs in turn. In the final runs on 32 cores, 256 writers gained 11% at the median, but **16 writers were worse in all three pairs**, by 2 to 10%. Nodes had changed to G1 by then, and those runs were not profiled.

## A search

At a quarter of box size and eight times its load, on the quicker machine, every guard passed at 1,625 searches per CPU-second. A search woke a node's thread 1.2 times, and allocated 62 KB, of which no place had over 8%. So there is no hand-off left to remove.

| share of the network threads | before | after |
| --- | --- | --- |
| the engine | 61% | 58% |
| of which reading numbers for a block of rows | 15.6% | 10.7% |
| encoding and decoding calls between nodes | 4.0% | 2.8% |
| the request's and the answer's JSON | 7.0% | 7.4% |

Two changes made that difference. Mapped columns are read in a loop of their own, without the checks for the kind of buffer. Calls between nodes lost their field names. The threads took 1.93 cores for 2.00, in one run each, which is within the noise. **Thirty-five cores stays out of reach:** what is left is mostly waiting for memory, in some 26 segments of a collection.

Three carrier threads for the generator, in place of eight, saved 18% of its clients' CPU but doubled search p99. That was not kept.

## `text`

**It is still dearer than in 0.2.0.** `bench text --seed 7 --warmup 70 --seconds 30` ran once for both, side by side and before the changes above. A search took the nodes' network threads 185 µs for 164, which is 13% more. All processes together gave 3,017 searches per CPU-second for 3,105, and the nodes mapped 48 MiB each for 89.

| µs a search | 0.2.0 | 0.4.0 |
| --- | --- | --- |
| fetching and printing the page | 4 | 18 |
| matching and scoring rows | 8 | 15 |
| all else | 152 | 152 |

With the changes, and with G1 on nodes, `38aab2ab` ran three such pairs of 110 and 40 s on the slower machine. The network threads took 0.947, 0.959 and 1.000 cores for 0.871, 0.884 and 0.928, which is **8% more**. All processes together gave 1,363, 1,355 and 1,352 searches per CPU-second for 1,030, 1,083 and 1,074. No answer was wrong. One run of 0.4.0 missed the search guard with a p99 of 54.5 ms, where 0.2.0 beside it had 34.0.

The table's first two rows are the price of rows of half the size: a row is printed from its columns, and its length is read for its score. Writing the answer's JSON by hand might give 4 µs back, and was not built.

## `large`

**A new cluster imports fewer rows per CPU-second than 0.3.0:** 11% fewer on 8 cores, and 21% in the final runs on 32. The table's runs are single imports, two at a time, of `bench large --seed 3`. Nodes still had the serial collector.

| pair | | rows per CPU-second | CPU-seconds of workers | nodes | coordinators |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 48,536 | 150 | 81 | 44 |
| 1 | 0.4.0 | 43,220 | 161 | 93 | 59 |
| 2 | 0.4.0 | 42,596 | 164 | 94 | 65 |
| 2 | with G1 on workers | 42,416 | 162 | 98 | 66 |
| 3 | 0.3.0 | 50,412 | 143 | 79 | 43 |
| 3 | 0.4.0 with 0.3.0's thresholds for the second compiler | 46,501 | 154 | 84 | 47 |

Alone on the machine, 0.3.0 gave 59,014 and then 0.4.0 gave 44,076, once each. The workers' collector was our wrong guess. In a profile of the first pair, over half of the difference was the second compiler: [its lower thresholds](collectors.md#the-compilers-and-huge-pages) make it work within the import's one minute. The rest is spread over the worker's build.

It is not only a cold cost. `38aab2ab` and 0.3.0 each imported three times into one cluster, side by side. They gave 42,343, 64,409 and 64,357, against 48,994, 70,114 and 78,227. **We did not trace the warm difference.** In the cold profile the worker had these costs that 0.3.0 lacked, of about 1% each: weighing a body's words, sizing large rows, and the thread for bulk bytes.

## The final runs

Each took turns with 0.3.0 (`aac657e6`) on 32 virtual cores, three times. No answer or row was wrong.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `feed` at `38aab2ab`, shortened to 90 + 30 s: writes per CPU-second, 16 writers | 1,461, 1,432, 1,582 | 1,308, 1,399, 1,468 |
| 256 writers | 5,640, 5,215, 5,152 | 5,373, 5,926, 5,792 |
| `large` at `38aab2ab`: rows per CPU-second | 31,647, 36,884, 36,802 | 29,515, 29,190, 28,741 |
| box size at `60f624cb`, 150 + 60 s: p99 of seals of up to five rows, ms | 40.7, 37.9, 37.9 | 21.9, 21.0, 20.2 |
| searches per CPU-second | 552, 542, 550 | 490, 474, 510 |
| eight times its load at `665a7c79`, shortened to 130 + 45 s: searches unanswered | 45%, 45%, 55% | 15%, 16%, 15% |
| searches per CPU-second | 663, 654, 526 | 1,138, 1,155, 1,155 |

At box size the extra CPU is the workers' and coordinators'. 0.4.0 freed objects about 40% more often, so it probably did that much more of the rebuild that never rests. We did not time it at a fixed rate of rebuilding.

At eight times the load, both scanned an eighth of the usual share of answers, to spare the generator. The machine was still full at 27 cores, and all six runs failed both search guards.
