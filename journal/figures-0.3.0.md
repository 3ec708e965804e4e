> Overtaken by [Performance](../docs/performance.md). These are the runs of 0.3.0.

# The figures of 0.3.0

These are the figures of 0.3.0, each beside its target. [Benchmarks](../docs/benchmarks.md) defines the figures and workloads. The journal keeps [the figures of 0.2.0](figures-of-0.2.0.md).

Runs were on virtual machines with 32 AMD EPYC cores and a directory store, unless they say otherwise. A *quiet* machine ran nothing else. A *busy* one was shared and often had more work than cores, so its latencies are too high. Where no commit is named, the run was made as its feature was added, and the linked journal entry has the method.

## Box size

24 nodes hold 22 million rows in 96 collections, answer about 3,500 searches a second and take 32 seals a second, with an analyzer change always rolling. 0.2.0 (`85415fe`) and 0.3.0 (`a4dc0728`) took turns on a quiet machine, three times each. Each loaded its rows once, and every run restarted all processes on them:

```sh
./tidemark bench --scale 0.08 --seed 60153 --dir d --record r.json --load-only
./tidemark bench --scale 0.08 --seed 60153 --dir d --record r.json --warmup 45 --seconds 30
```

Every run passed every guard, with no wrong answer. Times are in ms.

| three runs | 0.2.0 | 0.3.0 | target |
| --- | --- | --- | --- |
| freshness, p50 | 31, 30, 27 | 16, 16, 16 | |
| p99 | 90, 88, 74 | 63, 77, 81 | 50: **missed** |
| maximum, which is also the worst collection's p99 | 124, 113, 132 | 92, 153, 131 | |
| of seals of up to five rows, p50 | 31, 29, 26 | 15, 15, 15 | 5: **missed** |
| their p99 | 55, 53, 48 | 40, 65, 76 | 15: **missed** |
| of seals of 200 rows, p50 | 34, 33, 31 | 18, 21, 20 | 5: **missed** |
| their p99 | 79, 64, 62 | 49, 93, 80 | 15: **missed** |
| of seals of 10,000 rows, p50 | 99, 93, 79 | 71, 80, 78 | 40: **missed** |
| search, p50 | 1.5, 1.5, 1.4 | 1.6, 1.6, 1.5 | |
| p99 | 10.7, 9.5, 8.8 | 9.0, 8.1, 8.8 | 50: met |
| maximum | 52, 44, 48 | 47, 49, 43 | |
| the worst collection's p99 | 21, 17, 19 | 27, 21, 32 | |
| freeing, p99 | 946, 819, 827 | 471, 557, 524 | 1,000: met |
| searches per CPU-second, all processes | 318, 312, 342 | 416, 427, 434 | 2,000 at [eight times the load](#more-load): **missed** |
| memory in use | 84 to 85% of 498 MiB a node | 86 to 89% of 194 MiB | |
| the largest node's resident set, MiB | 652, 664, 652 | 388, 390, 391 | |

So the median write is fresh in a little over half the time, but the p99 of small seals is worse in two runs of three. The median search is a little slower. Nodes used 5.3 to 5.5 cores, workers 1.7 to 1.8 and coordinators 1.1.

The runs are short: each timed 939 seals, of which 13 had 10,000 rows. The host took some CPU from the first run of each. Two other runs, with shorter warm-ups, each had [one unexplained stall](the-path-of-a-small-seal.md) of 0.4 to 0.7 s.

### More load

The target is eight times box load at 2,000 searches per CPU-second. It is **missed**, and not even three times stayed within the guards. These are single runs of `./tidemark bench --scale 0.08 --load N --warmup 30 --seconds 8` on a quiet machine, just after a restart of every process. The code was `002f7cf` with the nodes' present inlining, and memory was 65% full. The generator took 6 to 8 of the cores, and [the compilers 4 or 5](eight-times-box-load.md).

| times box load | answered a second | per CPU-second | freshness p99 |
| --- | --- | --- | --- |
| 4 | 14,044, which is all | 702, and 783 in a second run | 252 ms, and 3.9 s in the second |
| 6 | 18,825 | 858 | 7.9 s |
| 8 | 16,099 | 716 | 315 of 7,136 batches were unsaved at the end |

At `84364e1b` and 86% memory, four times the load left 490 of 6,420 batches unsaved after 10 s. That run was stopped before its report, and the cause is not known.

## One-row writes

These are of `dbc61a53` on a quiet machine, with the grocer's 92,000 rows and `tidemark up`'s defaults. The feeder of 0.3.0 drove both releases:

```sh
./tidemark bench feed products.csv.gz --id product_id --url $URL --pid $PIDS --writers N --warmup 25 --seconds 6
verify/bench/sphinx-feed products.csv.gz 4
```

The clusters for 16 and 256 writers ran at the same time on one disk, each sharing 14 cores with its feeder. Sphinx 2.2.11 ran on the other four during their warm-up. It is one process that syncs each write and has no replica. No row was wrong or lost. Compilers are still busy after so short a warm-up, so a warm cluster should cost less.

| three runs | 0.2.0 | 0.3.0 | Sphinx, six runs | target |
| --- | --- | --- | --- | --- |
| 16 writers: writes per CPU-second | 197, 223, 227 | 976, 1,062, 1,232 | 7,584 to 8,711 | 2,000: **missed** |
| writes a second | 592, 600, 591 | 2,729, 2,921, 3,355 | | |
| freshness p50, ms | 35, 35, 36 | 8.4, 8.0, 7.2 | | |
| p99 | 66, 56, 73 | 26, 23, 21 | | |
| 256 writers: writes per CPU-second | 1,412, 1,410, 1,464 | 4,664, 4,937, 4,735 | 5,122 to 6,349 | 12,000: **missed** |
| writes a second | 9,119, 9,174, 9,296 | 16,488, 16,581, 17,219 | | |
| freshness p50, ms | 43, 44, 40 | 19, 18, 18 | | |
| p99 | 62, 69, 66 | 149, 52, 39 | | |

With 256 writers the slowest save took 129 to 139 ms, against 63 to 75 in 0.2.0. [Later changes](the-path-of-a-small-seal.md#what-a-write-costs) gained 10 to 30% in writes per CPU-second, which still misses both targets.

The next figures are from [The path of a small seal](the-path-of-a-small-seal.md), [Emptying the log](emptying-the-log.md) and [Patches](patches-and-revisions.md).

| | measured | target | method |
| --- | --- | --- | --- |
| Freshness of a lone writer's row | Warm: p50 4.7 to 5.3 ms and p99 11 to 13, or 5.8 to 9.8 and 16 to 30 on a busy machine. Cold: p50 20 to 39. | 5 and 15 ms: at the limit when warm, and otherwise **missed** | 50 rows a second into `up` |
| Store writes for each small seal | 0.08, and 0.10 with 1,200 tiny collections | 0.1: at the limit | One count each. In the first, a tenth of the seals had 200 rows. |
| Small seals a second, in one coordinator group | 2,700, carrying 4,000 writes at freshness p99 238 ms | 10,000: **missed**. The planner's thread is 92% busy. | One run of `bench tiny` with 1,200 collections, at `eb5f2b68` |
| The cost of a patch over a whole row's | 1.22 to 1.29 times. Freshness p99 is 87 to 114 ms against 56 to 96, and search p99 10 to 14 against 8 to 11. | 1.5 times: met | Three runs of `bench feed --writers 256 --searches 100 --patches`, on eight quiet cores |

## Imports and memory

[Each value once](each-value-once.md) and [Bulk work](bulk-work.md) have the steps of an import.

| | measured | target | method |
| --- | --- | --- | --- |
| The longest wait of a saved batch, in an import of 12 million rows | 0.4 to 1.1 s | 5 s: met | Three runs of `bench large` at `84364e1b`, quiet |
| Rows imported per CPU-second | 29,800 to 30,800 | 60,000: **missed** | The same |
| Freshness under searches and updates afterwards | p50 14 ms, p99 58 ms | | One run at `e5b19250`, on 8 quiet cores |
| Freshness of 10,000 rows into three nodes, p50 | 60 to 98 ms | 40 ms: **missed** | Three runs at `84364e1b`, on 16 quiet cores |
| A product row's resident bytes, over its JSON | 0.73 (0.2.0: 1.64) | 0.8: met | `bench storage` |
| A vector's, over its floats | 1.17 (0.2.0: 4.1) | 1.3: met | Status, with 768 dimensions |

## Searches

This is one node's CPU time for a search through HTTP, on a busy machine. The rows are the grocer's, repeated to reach the size. The mix is a quarter whole product types, half cut short and a quarter with a typo. Nothing caches answers. [Shop search](shop-search.md#cost) has the other kinds.

| CPU ms | 100,000 rows | a million rows |
| --- | --- | --- |
| `text` | 0.25 | 1.3 to 1.7 |
| `query` with whole words | 0.41 | 2.4 |
| with a word cut short | 1.2 | 7.8 |
| with a typo | 0.80 | 5.2 |
| the mix with two facets | 0.93 to 1.13 | 7.7 |
| a page of three searches | 2.4 | 23 |

A query of one letter matches most rows, so p99 at a million rows is about 100 ms.

| | measured | target | method |
| --- | --- | --- | --- |
| The faceted mix's CPU, over Meilisearch 1.5.1's | 0.46 and 0.47, with rounds of 0.43 to 0.52 | 0.5: met narrowly | [Two runs of three alternating rounds](waiting-for-memory.md#through-http) at 100,000 rows, quiet |
| nDCG@10 of `query` | Cranfield 0.396, PriceRunner 0.773 | Lucene with typos, 0.383 and 0.725: met | `bench relevance`. Cranfield led to two design changes, so it is not unseen data. |
| `text` on a small collection | 0.17 to 0.18 CPU-ms (0.2.0: 0.14 to 0.16), and 7 to 25% more than 0.2.0 with a price or facets | no slower: **missed** | The same |
| Vectors: recall at 10, and CPU over an exact scan's | 0.995 and 0.998, and 0.10 to 0.13. It was 0.20 to 0.22 on a busy machine with 14 small segments unmerged. | 0.95 and a fifth: met | The same, with 200,000 rows of 768 dimensions |
| A search without a version, over one with | 0.2 to 0.4 ms more at p50, and no disk | 0.5 ms: met | [One client](reads-by-heartbeat.md), three runs, busy |
| Search p99 of three new nodes, from 3 to 30 s | 7.4 to 8.3 ms | 50 ms: met at this rate | [420 searches a second](what-a-search-costs.md#the-ahead-of-time-cache), three runs on eight quiet cores |

## Failures

With one of three coordinators dead for a minute and another killed and restarted, a new row was searchable 2.6 to 3.1 s after the kill (`CoordinatorGroupTest`, with `-Ddead=60`).

Once, all 49 machines of [the 1,000-node cell](#many-machines) lost power together under 40 writers. All 9,489 acknowledged rows were counted afterwards. Their collections answered within about 30 s of the restart, and all 12,040 had settled within a minute. The target is 60 s: met.

Of seeds 1 to 20 of `./tidemark chaos`, each on four cores at `b5acde44`, 19 kept every promise. They gave 3.3 million answers with none wrong, and took up to 74 s from healing to the newest version. In seed 9 the coordinators asked for `replace-member --force`, and [the harness did not listen](changed-fault-tests.md#an-old-disk-that-was-an-emptied-one). With the harness mended that seed was clean, though they did not ask again. Seeds 21 and 23 with the Parquet example, two rounds and every kind of fault kept every promise. Of 100,000 seeds of the simulator, [one **missed** a deadline](scale-and-faults.md#the-last-checks) and the rest were clean.

[An independent checker](scale-and-faults.md#the-last-checks) found no wrong answer or lost write in nine runs. One **missed** its deadline: a draft that follows writes did not come back after it had given way for memory.

A 30-minute `bench soak --scale 0.02` passed its 26 guards, at `4d0ed102` on one machine, with rows filling 63% of the nodes' memory.

### Drills

The [drills](../docs/benchmarks.md#workloads) ran on 6 to 8 quiet cores unless they say otherwise, and at several commits. [Room anywhere](room-anywhere.md#drills) and [A search waits for memory](waiting-for-memory.md#three-drills) describe the runs.

| drill | runs | result |
| --- | --- | --- |
| `churn`, `readers`, `catch-up`, `roll --scale 0.01`, `large --seconds 60` | 1 | Every guard passed, at `e5b19250`. |
| `no-room`, `slow-compaction`, `bad-store` | 1 | Every guard passed. A lost seal took 17.6 s to settle, against 1.1 s in 0.2.0. |
| `swap` | 2 | Every guard passed. Search p99 was 32 and 43 ms, against 19 and 20 in 0.2.0. |
| `sick-node --scale 0.01 --warmup 40` | 2 | Every guard passed. Beside the late node, rows took 455 and 461 ms, and may take 500. |
| `surge --warmup 25`, with nodes on two cores | 2 | Every guard passed. Saved rows were served within 330 and 461 ms, and may take 1 s. |
| `storefront --scale 0.01 --set data.large_every=6 --warmup 30 --seconds 90`, busy | 1 | **Missed**: 992 of 52,013 searches lost their pinned cursor, when a rewrite took the nodes to 95%. |

`reshard` ran three times at `5ca00a77` on a quiet machine of 32 cores, with no refused search and no wrong answer. The draft was served in 1.6 to 2.3 s, the publish in 101 to 205 ms and a rollback in 45 to 53 ms. Freshness p99 went from 35 to 91, 24 to 59 and 28 to 70 ms. It may double, so all three [**missed**](drafts-and-editions.md#shortening-the-pause).

## Many machines

These are single runs on virtual machines of 4 or 8 cores, made before the changes to the log's room, the ledger and bulk seals. The store was a stand-in for S3 that never syncs. [The journal](scale-and-faults.md) has the set-up and the attempts that failed.

**Tidewell's size: missed.** 300 nodes held 1,200 collections on the slow store, and took 400 seals a second, shortly before `cf0edfef`. The target is ten minutes at 85% memory. This run of `bench tidewell --scale 1` timed 60 s after 45 s of warm-up, at 55%. The merged report passed its nine guards, with no wrong answer in 4 million.

| | measured | target |
| --- | --- | --- |
| searches answered a second | 43,827, with p50 4.0 ms and p99 32 ms. The worst collection's p99 was 123 ms. | 40,000 and 50 ms: met |
| freshness | p50 32 ms, p99 307 ms, of which saving is 184 ms | p99 100 ms: **missed** |
| cores in use | 73 on nodes, 6.6 on workers and 2.1 on coordinators | 20 on nodes: **missed** |

0.2.0 did better at this size, with freshness p99 211 ms on 45 cores, though with another store and a longer run.

At that load, the leader was then killed, 12 nodes lost power, a zone was cut off for 15 s and every node was restarted. No answer was wrong, all 58,580 batches were served, and everything settled afterwards. The slowest save took 5.8 s at the failover and 20.6 s in the cut. Of 6.1 million searches, 2,362 went unanswered, which **misses** the guard of 99.99%. All but one were in the restart, which did not wait for `safe_to_stop`.

**1,000 nodes in one cell: missed.** The target for `bench tiny --scale 1` is 4,000 seals a second into 12,000 collections, with freshness p99 within 100 ms. The cell kept up for about 20 s and then saved 1,100 to 1,500 a second, going by one generator of eight. No checked answer was wrong. No lower rate was run.

## An engine of your own

`./tidemark bench own-engine COMMAND` times an engine of your own beside the built-in one. This is an engine in Python, at `22a1c12f` on a machine of 8 cores, and has no target.

| p50, ms | built in | through [the protocol](../docs/own-engine.md) |
| --- | --- | --- |
| a search | 0.60 | 1.23 |
| from saved to answered | 0.9 | 6.0 |

## Not measured on 0.3.0

The comparison with OpenSearch, box size on the slow store, the `failures` and `restart` drills and the cost of TLS were last measured [on 0.2.0](figures-of-0.2.0.md). Hybrid searches have not been timed.
