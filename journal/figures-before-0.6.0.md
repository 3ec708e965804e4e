# Figures of 0.4.0, 0.5.0 and early builds of 0.6.0

These are the figures of 0.4.0, each beside its target. They are of commit `665a7c79` unless another is named. Times are p50 / p99 in ms. *Freshness* is the time from when a write was due until every entry answers with it. [Benchmarks](../docs/benchmarks.md) defines the workloads and guards. The journal keeps the figures of [0.3.0](figures-0.3.0.md) and [0.2.0](figures-of-0.2.0.md).

## Many machines

These are single runs on 39 virtual machines with 8 AMD EPYC cores and 32 GB each, and a round trip of about 3 ms. The store was a slow stand-in for S3, in memory. [The journal](full-size-0.4.0.md) has the time spent in each stage, and earlier runs. Each machine ran:

```sh
T="--topology examples/topologies/tidewell.json --machine NAME"
tidemark up $T &
tidemark bench tidewell --scale 1 --seed 74562665677271 --warmup 150 --seconds 600 --set searches.scanned_share=0.002 $T
```

For ten minutes, 300 nodes held 1,200 collections at up to 87% of their memory, and served 43,733 searches and 400 seals a second. All nine guards passed, and none of 31 million answers was wrong.

| | measured | target |
| --- | --- | --- |
| freshness of all seals | 21.1 / 107, and 148 at p99.5, with 1.03% bulk seals. The worst collection's p99 was 471. | p99 150: met |
| of seals of up to 5 rows, and of 200 | 20.6 / 54.5, and 24.2 / 62.0 | 20 / 50: **missed** |
| of seals of 10,000 rows | 147 / 283 | 180 / 400: met |
| the slowest batch | 471 | 1 s: met |
| searches | 3.1 / 17.7, and 291 at most | p99 50: met |
| cores in use on nodes | 48.7, beside 4.6 on workers and 3.1 on coordinators | 35: **missed** |

**3,200 small writes a second with p99 within 100 ms: missed.** Each rate ran for 60 s under the full search load, after the failures below. Only two coordinators were left, and other tenants took up to 1.9 of the leader's cores. Most of the time went to the log's commit. We did not separate the machine from the code at this size.

| offered a second | 1,600 | 3,200 | 6,400 | 12,800 |
| --- | --- | --- | --- | --- |
| freshness | 119 / 954 | 754 at p50; 3.5% not saved | 5,428 saved a second | 6,334 saved |
| searches unanswered | 0 | 1.3% | 4.9% | 3.1% |

**1,000 nodes in one cell with p99 within 150 ms: missed.** On 35 machines, `bench tiny --scale 1` held 4,000 seals a second into 12,000 collections, and passed every guard. Freshness was 76.3 / 281, and 1.2 s at most. The run was **shortened** to 110 s, after 100 s of warm-up.

## Failures

These faults came in one run of 390 s, on the 300 nodes at the same peak. No answer was wrong, all 159,692 batches were served, and everything settled afterwards.

| fault | measured | target |
| --- | --- | --- |
| the leader is killed | the slowest save took 4.1 s | 3 s: **missed** |
| 12 nodes lose power | 1.2 s | |
| a zone of 108 nodes is cut off | 5.2 s as the cut began, and 3.9 s as it healed | 5 s after healing: met |
| every node restarts in turn | 0.89% of the run's searches were unanswered, and freshness reached 7.1 s | 0.01%: **missed** |

The run's search p99 was 1.7 s, which **missed** too. The hottest collection had two copies, and one could not carry its searches while the other restarted.

Three machines with a store that syncs lost all power twice. All 1,233 acknowledged bulk batches and 9,681 small ones were whole afterwards.

A soak of 30 minutes passed all 26 guards, though one bulk batch waited 4.1 s for room. It ran as `bench soak --scale 0.02` on 8 cores, which is a quarter of box size.

## Box size

24 nodes ran on one virtual machine of 32 AMD EPYC cores, whose host had other tenants. 0.3.0 (`aac657e6`) and 0.4.0 took turns, three times each, and no answer was wrong. The journal has [the commands and traces](the-price-of-a-wake-up.md#the-final-runs), and the same against [the baseline](baseline.md).

`bench --scale 0.08` had 150 s of warm-up and 60 s timed, at `60f624cb`. Memory was 87 to 89% full, and every guard passed.

| | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| freshness of all seals, p50 | 11.8, 12.0, 12.2 | 9.0, 9.7, 8.8 | no worse: met |
| p99 | 52.0, 50.4, 52.7 | 34.3, 38.9, 27.1 | no worse: met |
| maximum | 117, 121, 108 | 99, 98, 91 | |
| of seals of up to five rows, p50 | 11.5, 11.8, 12.0 | 8.7, 9.3, 8.5 | 7: **missed** |
| their p99 | 40.7, 37.9, 37.9 | 21.9, 21.0, 20.2 | 15: **missed** |
| search p99 | 7.9, 7.4, 7.4 | 7.8, 9.1, 7.9 | 50: met |
| searches per CPU-second, all processes | 552, 542, 550 | 490, 474, 510 | **11% worse** |

`--load 8` was **shortened** to 130 s and 45 s, and compared an eighth of the usual share of answers with a full scan. **All six runs failed both search guards.** [The machine is too small](searching-twice.md) for that load and its generator, so these are figures of overload.

| | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| searches unanswered | 45%, 45%, 55% | 15%, 16%, 15% | 0.01%: **missed** |
| freshness p99 of seals of up to five rows | 4,227, 3,867, 2,064 | 101, 103, 98 | 25: **missed** |
| the slowest batch | 36, 53, 45 s | 266, 336, 236 | 1 s: met |
| freeing, p99 | 909, 1,212, 819 | 1,294, 1,679, 860 | 1,000: **missed** twice |
| searches per CPU-second | 663, 654, 526 | 1,138, 1,155, 1,155 | 1,300: **missed** |

These are of `38aab2ab`. `feed` was **shortened** to 90 s and 30 s for each step.

| for each CPU-second | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| `feed`: writes from 16 writers | 1,461, 1,432, 1,582 | 1,308, 1,399, 1,468 | 2,000: **missed**, and worse |
| from 256 | 5,640, 5,215, 5,152 | 5,373, 5,926, 5,792 | 8,000: **missed** |
| `large`: rows imported | 31,647, 36,884, 36,802 | 29,515, 29,190, 28,741 | no worse: **missed** |

## What the fixes of 0.5.0 cost

0.4.0 (`b90dd04b`) and `aa13e52b` took turns at `bench --scale 0.08 --seed 7 --warmup 25 --seconds 40`, on one virtual machine of 32 AMD EPYC cores whose host had other tenants. The warm-up was **shortened**, so compare these only with each other. Every guard passed. The medians of loading differ by 6%, and all ranges overlap. Failovers and publishes were not timed.

| | 0.4.0 | `aa13e52b` |
| --- | --- | --- |
| freshness, p50 | 10.9, 10.1, 10.9 | 10.6, 11.4, 10.6 |
| p99 | 33.8, 48.9, 45.8 | 37.1, 57.9, 46.3 |
| search p99 | 9.5, 9.0, 7.6 | 8.2, 9.9, 9.3 |
| searches per CPU-second, all processes | 409, 441, 404 | 422, 403, 405 |
| thousands of rows loaded and compacted per CPU-second | 24.7, 27.4, 26.7 | 24.4, 25.1, 25.2 |

On the same kind of machine, 0.4.0 and `5e321f6e` took turns at a feed in which a node with a budget of 128 MiB takes patches of 4 KB rows for 45 s. [The journal](bugs/MEM-9.md) has a flood of large pages.

| | 0.4.0 | `5e321f6e` |
| --- | --- | --- |
| most resident MiB, against 556 | **557**, **583**, **570** | 454, 459, 468 |
| thousands of rows patched | 201, 198, 195 | 216, 210, 231 |

`9becfb98` passed all 26 guards of `bench soak --scale 0.02 --seed 3`, on a machine that other work overloaded. None of 1,645,151 answers was wrong. The coordinators' live heaps came to at least 90, 92, 100 and 94 MiB in its four quarters.

## Small writes

These are **single runs** of 30 s on one quiet virtual machine of 32 AMD EPYC cores, after **shortened** warm-ups of 40 to 80 s. No answer was wrong.

**25,000 one-row writes a second, at 350 µs each and with freshness p99 within 100 ms: missed.** A generator with one thread offered that rate to `tidemark up --nodes 6 --workers 2 --memory 512m`, with 1,200 collections of 500 rows. It stalls while it opens its connections, and that counts. [The journal](the-cost-of-a-small-write.md) says where the time goes.

| | saved a second | all servers' CPU for one, µs | freshness |
| --- | --- | --- | --- |
| skewed | 24,588 | 310 | 36 / 158 |
| uniform | 24,537 | 358 | 47 / 147 |
| 0.5.0, uniform, in three shorter runs at another time | 11,229 to 14,631 | 814 to 1,037 | |

**`prices` at 15,000 writes a second, from 85% memory: not reached.** The highest rate tried was 8,000, for 60 s after 150 s of warm-up. Every guard passed: freshness was 30 / 63, the servers took 18 cores, and the store took 8.3 writes for each 1,000, where the target is 5. [The journal](tails-on-full-nodes.md) says where the time goes.

**`prices` at 20,000 a second on 300 nodes: missed.** In [one run](prices-at-full-size.md), on hosts that took 39% of the CPU, freshness was 33 / 201 at 5,000 a second. Its p99 was 12 s at 10,000, and at 20,000 the planner's thread fell behind.

**`tiny` at 2,000 writes a second, from 75% memory: met.** With `--scale 0.006 --collections 1200` every write was saved, after 11 refusals in all, and freshness was 14 / 57.

**`tidewell` within 5% of 0.5.0: missed.** Each ran `--scale 0.08 --seed 1`, in turn.

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| freshness | 10.2 / 60.4 | 12.9 / 63.7 |
| searches | 1.3 / 9.0 | 1.3 / 8.5 |
| searches per CPU-second, all processes | 454 | 401 |

## Patches

`tidemark bench patches --warmup 18 --seconds 12` offered 20,000 patches a second to one collection with two copies, on a quiet machine of 32 cores. No answer was wrong. [The journal](column-layers.md) has what searches of patched fields pay.

| rows | all servers' CPU for a patch, µs | freshness p99, ms |
| --- | --- | --- |
| 500,000 | 275, 263, 287 | 119, 129, 105 |
| 5 million | 223, 254 | 115, 166 |

## A large catalogue

These are single runs of [`bench typing --seed 243229748`](../docs/benchmarks.md), on 32 cores that had five to nine runnable threads each. They give the mean ms through HTTP, then the node's CPU, and in brackets Lucene's CPU. The real titles are the types and categories of the grocery data, drawn for 5 million rows.

| | 100,000 rows | 5 million | real titles | target |
| --- | --- | --- | --- | --- |
| a keystroke | 1.3, 1.0 (3.0) | 10, 7.6 (9.2) | 9.8, 10 (17) | 30 |
| its p95 | 3.9 | 45 | 36 | 140 |
| one letter | 2.7, 1.9 (7.3) | 43, 46 (88) | 52, 54 (91) | 125 |
| a word and a letter | 0.8, 0.6 (4.0) | 2.9, 2.2 (50) | **10**, 8.1 (74) | 8 |
| a typo | 7.8, 6.3 (1.2) | 6.4, 5.0 (3.1) | 11, 7.6 (5.2) | 14 |
| two words | 3.2, 2.5 (0.2) | 3.0, 2.3 (0.9) | **7.5**, 5.5 (3.5) | 4.5 |
| three words | 3.4, 2.6 (0.5) | 5.2, 4.1 (0.8) | **9.1**, 5.9 (5.6) | 8 |
| a phrase | 3.5, 2.7 (0.3) | 3.7, 2.9 (0.6) | 189, 90 (7.2) | |
| in stock, sorted | **1.1**, 0.6 (1.3) | 0.67, 0.5 (61) | **4.5**, 1.2 (67) | 1 |
| in stock, four facets | 12, 9.9 (6.5) | 44, 35 (327) | **87**, 39 (373) | 75 |
| the slowest keystroke while it grows by a tenth | 23 | **296** | **368** | 250 |

Figures in bold **missed** their target there. So did a search of 500,000 vectors, with 8.6 ms against 6, at a recall of 0.969 and with seed 7. On a quiet machine, single runs of 5 million rows with fresh seeds **met every target**. The closest were real titles, with 3.9 ms for two words and 0.91 for sorted stock. The slowest keystroke during growth took 120 ms, and vectors took 3.5 at a recall of 0.965.

## Many tenants

This is one run of [`tidemark bench tenants --warmup 60`](../docs/benchmarks.md) on a quiet machine of 32 cores, with 100,000 collections of 5.1 times the memory. No call failed, and none of 773,694 answers was wrong.

| | p50 / p99 / slowest, ms | target |
| --- | --- | --- |
| waking 5 to 10 MB from the slow store | 78 / 379 / 586 | p99 500: met |
| waking it again, from a node's disk where one has it | 16 / 104 / 126 | p99 100: missed |
| busy collections' searches | 0.9 / 3.9 / 420 | |
| the same during a sweep of all, which took 133 s | 0.9 / 26 / 1,434 | 1.5 times that p99: missed |
| saves around the leader's death | 10 / 2,359 / 3,195 | slowest 3,000: missed |

After the sweep, the largest live heap was 1,058 MiB among the coordinators, against a target of 3 GiB. Listing all usage took 1.7 s.

## The planner's thread

These are `bench planner --warmup 150` with seeds 1 to 3, on 8 virtual cores. [The journal](what-a-step-costs.md) says where the time goes.

| | 300 nodes | 1,000 nodes, 4,000 collections | target |
| --- | --- | --- | --- |
| CPU for a small seal, µs | 570, 715, 697 | 597, 989, 798 | 100: **missed** |
| a turn, p99 | 0.57, 0.87, 0.90 | 0.57, 1.32, 0.91 | 1: **missed** once |
| the longest turn | 41, 46, 39 | 33, 26, 7.6 | 10: **missed** |
| a seal's wait for the thread, p99 | 0.61, 2.8, 2.5 | 1.9, 2.1, 1.2 | 2: **missed** in three |

## Compaction, searches and imports

Compaction writes 2.8 bytes for each byte of small seals, against a target of 6. Replacing a whole collection takes 1.1 times its slowest load, against 1.5. `reshard` **missed**: freshness p99 was [2.5 to 8.8 times its usual](drafts-and-editions.md), against 2. `storefront` **missed** both search guards. [The journal](headroom.md#the-last-runs) has it and the other drills.

[Relevance](loosening-in-rounds.md) is within 0.001 of 0.3.0's, and a `query` that loosens takes up to four times the CPU that it did in 0.4.0. A new cluster's first [import](import.md) takes **7 to 21% more CPU** than in 0.3.0, the command included, and its second from 12% less to 8% more. `text` costs the nodes' network threads 8% more than in 0.2.0. Other kinds of search, vector recall and Meilisearch were last measured [on 0.3.0](figures-0.3.0.md#searches).

## Not measured

These were not timed on 0.4.0: a row's size in memory, store writes for each seal, box size at four times the load, and a whole restart. [The figures of 0.3.0](figures-0.3.0.md) have most of them.

Nothing was timed against a real object store. The comparison with OpenSearch and the cost of TLS were last measured [on 0.2.0](figures-of-0.2.0.md).
