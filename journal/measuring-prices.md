# Measuring small writes with `prices`

## The problem

The target is tens of thousands of small writes a second, with freshness p99 within 100 ms. Nothing could measure that.

- The generator of `tidewell` goes through the Java client with a thread for each call, and probes every write at every entry. It needed 5 cores for 3,200 writes a second.
- Its record knows whole rows only, and never lets two writes of one row be under way.
- A quick script could offer the rate, but had no searches, keys, full nodes or exact checks. A system that put its work off would pass it.

## Choices

**One runner, and two kinds of traffic.** A separate tool would have repeated loading, sampling, reports, drills and the meeting of many machines. So `Run` takes an `OfferedTraffic`. The older workloads keep the Java client. For eight of them, sampled rows and arrivals hash to the same values as at `69b66abe`.

**Event loops in place of the client.** Eight threads each own some collections and their own connections. `RetriedCall` follows the client's pauses and hedges, but has none of its budgets. Writes are plain HTTP with a random key, since keys that users choose cost the coordinators most. So this workload does not time the clients or write tokens.

**Writes may race.** At 40,000 writes a second, the busiest collection gets 13,000 lines a second for about 1,600 rows. Holding a row back until its last write is acknowledged would close the loop just when the cluster stalls. The record therefore orders each row's lines by their change numbers. An answer waits until the outcome is known of every write that was sent before it arrived. A row takes eight bytes, and a line is forgotten once no open search can be answered from before it.

**Every answer's hits are checked.** That costs a sixth of the generator's time, and only scans are sampled. `AnswerJudgeTest` gives the judge lost, early, repeated and reordered writes, harmed fields, stale sorts, and wrong totals, facets and versions. Its server shares no code with the judge.

**Deleted rows come back.** With 5% deletes and 15% whole rows on random ids, a quarter of all rows would end up deleted, and nodes that began 85% full would fall to 64%. A whole row now restores a deleted one whenever over 1% are gone.

**Box size keeps its 24 nodes.** Six larger ones would need fewer messages, and would not be the size that other figures call by that name.

## The generator's ceiling

`tidemark bench ceiling prices --warmup 15 --seconds 12 --writes N` ran once for each line, on 32 virtual AMD EPYC cores, with 3,000 searches a second offered too. It makes no scans.

| writes offered a second | made | cores | sent late, p99 ms | live heap, MiB |
| --- | --- | --- | --- | --- |
| 40,000 | 39,789 | 3.2 | 3.4 | 106 |
| 40,000 of whole rows | 39,852 | 3.3 | 3.1 | 108 |
| 120,000 | 117,538 | 5.8 | 214 | 120 |
| 240,000 | 166,569 | 8.6 | 2,818 | 184 |

At 40,000, freshness against this server had a p99 of 7 to 9 ms, which is what the generator adds to a result. It is on time up to some rate between 40,000 and 120,000.

One run of 30 minutes at 40,000 was on a machine that other work overloaded up to ten times. It made only 23,833 writes a second and shed the rest, so it shows only that memory is bounded: it kept within its heap of 4 GiB, and ended with 180 MiB live.

## What went wrong

These were found on a machine that other work overloaded four or five times, so compare each pair only with itself.

| what happened | cause | after the change |
| --- | --- | --- |
| The first run at 40,000 ran out of files. | A thread that fell behind opened a connection for each overdue write, and so fell further behind. | One connection is made to a node at a time, and their number is bounded. |
| Four threads made 27,000 writes a second, and eight only 33,000, 10 s late. | All shared the stopwatches' locks, and a thread could lose its core while it held one. | With only that changed: 39,350, and 0.4 s late. |
| Spelling descriptions took 20% of the threads' time. | Each word was a string of its own. | 4%, from one table of letters. |
| A `fill` of 0.85 loaded the nodes to 88.5%. | Collections of 2 to 4 MB came in up to four segments, which seems to be more than `Sizing` expects. | `prices` asks for 0.82. Changing `Sizing` would have changed `tidewell`'s budgets. |
| The guard on growth failed a healthy run of 30 minutes at 40 writes a second. | The coordinators' disks were at 9, 5, 9 and 9 MiB in the four quarters. | It allows 16 MiB more, and was not run again. |

The first guess for the second line was that starved threads simply lacked cores. They did, but that was not the limit.

## 0.5.0 at box size

Each mix ran once on `69b66abe`, through `--launcher`, with 70 s of warm-up and 15 s at each rate. That is **shortened**. The nodes were loaded to 88.5%, and **the host took 7% of the CPU, and about 40% in the worst seconds**. That is the likely cause of the misses at low rates, but it was not traced second by second.

| writes a second | freshness p50 / p99 | staleness p99 | search p99 | servers' cores |
| --- | --- | --- | --- | --- |
| 400 of whole rows | 16.4 / 92.7 | 52.7 | 19.6 | 9.4 |
| 800 | 18.8 / 385 | 332 | 81.4 | 13.3 |
| 1,600 | 19.8 / 118 | 96.3 | 23.2 | 19.9 |
| 2,400 | 105 / 8,225 | 7,045 | 377 | 23.1 |
| 100 with patches | 10.9 / 24.6 | 5.2 | 7.2 | 6.2 |
| 200 | 16.0 / 133 | 53.8 | 38.9 | 9.1 |
| 400 | 18.4 / 643 | 315 | 481 | 12.4 |
| 800 | 20.9 / 73.7 | 51.5 | 31.7 | 21.4 |

| over the whole run | whole rows | patches |
| --- | --- | --- |
| freshness: the maximum, and the worst collection's p99 | 9,437 and 8,716 | 983 and 795 |
| attempts refused with `no_room` | 43,966 | 26 |
| memory in use at the end | 95% | 92% |
| store writes for 1,000 writes | 234 | 600 |
| answers checked, of which none was wrong | 370,763 | 358,200 |

With whole rows, only 400 a second stayed within 100 ms, and 1,600 came close. At 2,400, replaced rows filled the nodes. The slowest twentieth of the traced writes spent 3,976 of their 4,062 ms outside the attempt that saved them, and every failed attempt was a `no_room`.

With patches, 800 a second stayed within 100 ms for 15 s, and no higher rate was tried. The last 400 took nine cores, so 32 would be used up at about 1,300. Both limits may be lower over 30 minutes.

## Not measured

`prices` has not run at box size with uniform traffic, with faults, or for 30 minutes. `prices-full` has run only on three nodes. Its rows are set from that run's 1,377 bytes a row, so check the fill that it prints on 300.
