> Overtaken by [Performance](../docs/performance.md). These are the runs of 0.2.0 and of the commits that led to it.

# The figures of 0.2.0

Figures are from 32-core AMD EPYC virtual machines with a directory store, unless they say otherwise.
A *quiet* machine ran nothing else. A *busy* one had a load average of 30 to 130, so its latencies
are too high. [Benchmarks](../docs/benchmarks.md) defines each figure and workload. No run here found a wrong
answer.

## Against the targets

| target | measured | verdict | command |
| --- | --- | --- | --- |
| Freshness p99 within 100 ms at box size | [Box size](#box-size) | met, also in the [soak](#soak) | `bench --scale 0.08` |
| With a slow store, within 500 ms at any size | [Box size](#on-a-slow-store), [Many machines](#many-machines) | met from 24 to 300 nodes | `bench --scale 0.08 --slow-store` |
| Ten times OpenSearch, and twice its one shard | [Beside OpenSearch](#beside-opensearch) | met at both sizes, once warm | `verify/bench/sweep` |
| A roll within 1.5 times its building and moving | [A roll](#a-roll), [Drills](#drills) | met | `bench roll` |
| Churn within 120 s, aiming for the load's own time and 10 s | [Drills](#drills) | met; the aim missed by 3 s | `bench churn` |
| Superseded data freed in 1 s at p99 | [Box size](#box-size), [Many machines](#many-machines) | met, but **missed** in one run on the slow store | `bench --scale 0.08` |
| A node or the leader lost: no failed search, promotion in 3 s | [Failures](#failures) | met | `bench failures` |
| A whole restart in 60 s | [Failures](#failures), [Many machines](#many-machines) | met | `bench restart` |
| Tidewell at full size | [Many machines](#tidewell-at-full-size) | met | `bench --scale 1` |
| 1,000 nodes, 12,000 collections, 4,000 seals a second | [Room to grow](#room-to-grow) | four cells carry it; freshness **missed**, by the hottest collection | `bench tiny --scale 1` |

## Box size

24 nodes at 85% memory, 96 collections, 3,200 arrivals and 32 seals a second, and an analyzer change
always rolling. The first table has the medians, and the range of p99, of three runs of
`./tidemark bench --scale 0.08 --warmup 40 --seconds 70` at `c8399d6` on a quiet machine, each with a new seed.

| ms | p50 | p99 | maximum | worst collection's p99 |
| --- | --- | --- | --- | --- |
| freshness | 28 | 63 (62 to 65) | 123 | 122 |
| of seals of a few rows | 27 | 52 | 72 | |
| of seals of 10,000 rows | 82 | 123 | 123 | |
| search | 1.4 | 9.7 (9.1 to 9.9) | 38 | 18 |
| freeing | 163 | 721 (672 to 758) | 881 | 881 |

The cost was 350 searches per CPU-second: 6.7 cores of nodes, 2.1 of workers and 1.3 of coordinators.

One seal in a hundred has 10,000 rows, so p99 depends on how many of those a run draws. These runs
drew 0.8 to 0.9%. Three runs of 60 s at `41f214c`, which drew 1.0 to 1.5%, had a p99 of 60, 68 and 73 ms
at 365 searches per CPU-second. With `--set seals.bulk_share=0.02 --seed 11`, which draws over 2%, p99 was 92, 96
and 97 ms in three runs. The slowest of such seals still take over 100 ms. In the first of those runs
a worker's [stages](../docs/monitoring.md) took, on average:

| ms | parse | build | upload | submit |
| --- | --- | --- | --- | --- |
| up to 200 rows | 0.3 | 0.7 | 3.5 | 8.6 |
| 10,000 rows | 12 | 29 | 7.4 | 9.2 |

### On a slow store

One run each at `c8399d6`, on a quiet machine. Both passed every guard.

| `./tidemark bench …` | freshness p50, ms | p99 | maximum | |
| --- | --- | --- | --- | --- |
| `--scale 0.08 --slow-store --warmup 35 --seconds 60` | 52 | 155 | 299 | Freeing took 1,098 ms at p99, which misses its target. |
| `roll --slow-store --warmup 30 --set drill.calm_seconds=45` | 50 | 175 before the roll, 152 during it | 309 | 4.6 times the free memory rolled in 126 s, with 331 s of the workers' CPU. |

### Many small writes to one collection

`bench tiny --scale 1 --seed 9 --warmup 36 --seconds 50`, set to 16 nodes with `--cores=4` and `-XX:TieredStopAtLevel=1`, two workers with `--slots=32`, 100 collections of 40 to 80 rows a shard, and 2,000 writes and 2,000 searches a second. The hottest collection takes about 390 of the writes. The two versions ran in turn on a quiet machine, with the store in memory, and every run passed every guard.

| three runs | a seal for each write (`6db396a`) | [shared seals](../docs/limits.md#writes) (`3f5d3ac`) |
| --- | --- | --- |
| freshness p99, ms | 96, 76, 78 | 86, 63, 71 |
| its maximum | 238, 154, 193 | 272, 159, 157 |
| saving p99, ms | 46, 37, 37 | 50, 41, 46 |
| cores of nodes | 17.4, 17.7, 17.8 | 16.5, 16.2, 16.5 |
| cores of coordinators | 2.5, 2.6, 2.6 | 2.7, 2.9, 2.7 |

The gain is small while there is CPU to spare, and [large when there is not](shared-seals.md#what-it-gave).

### A roll

These are three runs of `./tidemark bench box-drills --warmup 45` with release 0.1.0 on a quiet machine, with a roll of
71% of the data.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| freshness p99 in the 40 s before the roll, ms | 69 | 90 | 61 |
| search p99 then, ms | 7 | 9 | 8 |
| rolled, times the free memory | 3.6 | 3.8 | 3.9 |
| roll time, s | 65 | 66 | 57 |
| the workers' CPU meanwhile, s | 279 | 283 | 243 |
| freshness p99 meanwhile, ms | 135 | 95 | 114 |

No search was refused during a roll. The two workers run two long jobs each (`--slots`), and their CPU
divided by those four is about the roll's time. So building sets the pace.

A node's resident set is its mapped data and a fixed allowance. In the default `bench`, with budgets
of 441 MiB, the largest was 637 MiB, of which 390 MiB were mapped.

## Failures

The same three runs, under the same load. No search failed in any of the first four rows. One run of `./tidemark bench failures --warmup 40` at `df89a8e` was no worse in any of them.

| fault | search p99 in the worst second, ms | worst freshness, s |
| --- | --- | --- |
| the busiest node killed | 8 to 14 | 0.9 to 1.0 |
| the busiest node paused | 6 to 10 | 1.8 |
| the leading coordinator killed | 10 to 13 | 1.3 to 1.6 |
| the leading coordinator paused | 9 to 12 | 1.2 to 1.4 |
| every process killed and started | unanswered | 27 to 51 |

After the whole restart every collection answered again in 17 to 29 s. The full load stayed on
throughout, and the cold JVMs took longer than that to catch up with it.

### One fault at a time

One run of the [chaos load](../docs/testing.md#chaos) (`chaos --url … --fill 55 --rate 100`, about 55 batches
a second, with its compactions, rebuilds and drains) on `up --nodes 5 --workers 2 --memory 32m
--fault-hooks`, all on one 8-core virtual machine. Each fault lasted 15 s. Requests sent to the failed
node itself are left out, and so are pinned pages. The Java client failed no search but in the last row.

| fault | slowest search with a version, s | without one, s | longest time without a save, s | reads of a write refused after 5 s |
| --- | --- | --- | --- | --- |
| a node killed; killed and wiped | 0.2; 0.1 | 0.3; 0.1 | 0.2; 3.9 | 11 of 325; 24 of 261 |
| a node paused; cut off | 0.1; 0.1 | 0.1; 0.1 | 2.3; 1.9 | 5 of 257; none |
| the leader killed; paused | under 0.1 | 1.2; 1.0 | 1.2; 1.0 | none |
| the leader's log hangs | under 0.1 | 4.3 | 4.3 | none |
| every coordinator killed | 0.1 | refused | 7.7 past the restart | none |
| one worker killed; paused | under 0.1 | 0.1 | 0.1; 0.2 | none |
| every worker killed | under 0.1 | 0.1 | 2.3 past the restart | none |
| the store fails every request | under 0.1 | under 0.1 | 0.1 past its return | none |
| it corrupts 30% of reads; hangs on 20% of requests | under 0.1 | 0.1 | 0.2 | none |
| a node's disk is full; all its frees fail | under 0.1 | under 0.1 | 0.1; 0.2 | none; 12 of 563 |
| every process killed | refused for 11 s past the restart | the same | 11 past the restart | none |

## Many machines

Virtual machines with AMD EPYC cores, joined by tunnels with a round trip of about 2 ms, and driven as in [Benchmarks](../docs/benchmarks.md#from-many-machines). Each figure is from one run, and processors can differ between machines by a factor of two. The store is several MinIO servers with syncing off, behind a proxy that spreads keys over them.

### From 24 to 300 nodes

`bench tidewell --scale S --seed 7`, with `--store-conditions slow` on top of the store's own time. Nodes have about 495 MiB each at 85%, and segments are of up to 10 MB. Six or seven nodes with `--cores 4` share a machine of 8 cores, in three zones, and each worker has 8 cores. Every run passed every guard: all searches were answered, and all batches saved and served.

![Searches a second and freshness against the number of nodes](images/size.svg)

| nodes | 24 | 75 | 150 | 300 |
| --- | --- | --- | --- | --- |
| collections; million rows | 96; 21 | 300; 67 | 600; 133 | 1,200; 269 |
| cores for nodes; for workers | 32; 16 | 88; 16 | 176; 32 | 344; 64 |
| seconds of warm-up; timed | 90; 120 | 90; 120 | 90; 120 | 120; 600 |
| commit | `032c831` | `3803f23` | `3803f23` | `4327545` |
| seals a second | 32 | 100 | 200 | 400 |
| searches answered a second | 3,507 | 10,944 | 21,908 | 43,784 |
| search p99, ms | 7.5 | 13 | 11 | 9.0 |
| freshness p99, ms | 164 | 231 | 245 | 211 |
| cores in use, by nodes; by workers | 4.6; 1.4 | 17; 2.8 | 32; 5.2 | 45; 8.8 |
| searches per CPU-second | 530 | 521 | 566 | 797 |

The rates are what the workload offers, with its further pages, and not the most that the nodes could answer. The shorter runs spend more of their CPU on compiling.

### Tidewell at full size

The last of those runs had 35,000 segments, nine store servers of 4 cores, and three coordinators of 4 cores. The planner's thread was a quarter busy. None of 30.5 million answers was wrong.

| ms | p50 | p99 | maximum | p99 of the worst collection |
| --- | --- | --- | --- | --- |
| search | 2.3 | 9.0 | 342 | 22 |
| freshness | 54 | 211 | 655 | 631 |
| of which saving | 42 | 132 | 422 | 403 |
| freeing after a promotion | 146 | 414 | 807 | 807 |

These faults then came one after another under the same load. No answer was wrong, and every batch was saved and served.

| fault | search p99 in the worst second, ms | searches unanswered | worst freshness, s |
| --- | --- | --- | --- |
| the leading coordinator killed | 86 | 0 | 2.8 |
| ten nodes of all three zones killed, and started after 25 s | 39 | 0 | 1.0 |
| a zone cut off for 25 s, with a coordinator and two workers | 259 | 15 of 1.1 million | 5.5, but 36 for one write |

Those 15 timed out, and 14 of them carried no version. While the zone was cut off, freshness p99 stayed above 1 s.

After every process was killed and started again, without load, all 1,200 collections answered in 12.7 s.

### Room to grow

`bench tiny --scale 1 --seed 8 --warmup 60 --seconds 90`: 1,000 node processes, 12,000 collections, 4,000 seals and 4,000 searches a second, in four [cells](../docs/cells.md) of 250 nodes and two workers. The nodes ran 25 to a machine of 8 cores, with `-XX:TieredStopAtLevel=1`. The store had twelve servers and no added delay, and most of its garbage was not deleted. The code was `6db396a`, so writes did not yet [share seals](../docs/architecture.md#a-large-write).

| ms | p50 | p99 | |
| --- | --- | --- | --- |
| freshness | 84 | **741** | 137 of 360,474 batches were shed by the generators, and count as never served |
| of which saving | 39 | 105 | |
| search | 4.4 | **53** | all were answered, and none wrongly |

**This misses the 500 ms target and two guards.** For eleven seconds the nodes of the hottest collection, which takes 400 seals a second, fell up to 9 s behind. In every other second, freshness p99 was under 700 ms, and seven of the eight generators had a p99 of 178 to 281 ms. [Shared seals](#many-small-writes-to-one-collection) and [cheaper seals](#one-cell-of-the-four) came later, and have been measured on one machine only.

The control plane had room. The planners' threads were 36 to 46% busy on average, each leader used 1.2 to 1.5 cores and 0.4 to 0.7 GB of heap, and the twelve coordinators 6.7 cores in all. Creating and loading the collections took about 30 s.

When the busiest cell's leader was killed under that load, a new planner started after 0.9 s, no write took over 1.9 s and no search failed. But the hottest collection fell behind again, and 0.5% of the batches in those 40 s were shed.

One cell alone [saturates](scale.md#where-one-group-saturates) between 2,000 and 3,000 seals a second.

### One cell of the four

The cell with the hottest collection fits on one machine: 250 nodes, 3,000 collections and 1,150 to 1,300 seals and searches a second. The store is in memory, with the slow store's delays.

```sh
./tidemark bench tiny --scale 1 --part 1/4 --seed 7 --warmup 60 --seconds 90 --dir /dev/shm/cell \
  --set cluster.nodes=250 --set cluster.workers=2 \
  --set 'cluster.arguments.worker=["--slots=32","--store-conditions=slow"]' \
  --set 'cluster.arguments.node=["--store-conditions=slow"]' \
  --set 'cluster.jvm_flags.node=["-XX:TieredStopAtLevel=1"]'
```

The two versions ran in turn on a quiet machine, both without fault hooks. Each cell of the table has seeds 7 and 9.

| | `6db396a` | `2c75246` |
| --- | --- | --- |
| freshness p99, ms | 93, 97 | 93, 94 |
| search p99, ms | 5.3, 5.8 | 3.5, 3.9 |
| cores of nodes | 17.2, 17.8 | 12.5, 13.3 |
| cores of coordinators | 2.8, 2.8 | 2.7, 2.7 |
| batches [shed by the generator](scale.md#a-quarter-on-one-machine) | 0, 4 | 0, 9 |

On another machine, seed 12 at `2c75246` took 18.2 cores of nodes and had a freshness p99 of 205 ms.

Two later runs of seed 9 at `00ecbff` found the machine slower: the generator and the workers took about 1.4 times the CPU. One passed every guard, with a freshness p99 of 200 ms and 19.6 cores of nodes. **The other collapsed.** The host took 108 CPU-seconds from it, the machine ran out of CPU in the warm-up, and it did not recover: freshness p50 was 14 s and 37% of batches were shed. No answer was found wrong, but 214,000 went unjudged.

So the nodes need a quarter less CPU than the code that missed, but that code meets the target here too, and a cell that is short of CPU still falls behind. **This does not show that the miss is gone.**

## Beside OpenSearch

The `text` workload, against OpenSearch 3.5.0. Each system had three nodes on six cores of a quiet
machine, driven by [`verify/bench/sweep`](../docs/benchmarks.md#beside-opensearch). Tidemark's figures are medians of
three runs at `4b7acad`, at 10 s a rate, after 45 s of warm-up and two rates that don't count.
OpenSearch had one run at 12 s a rate, on another machine of the same processor family. It warmed up
for three to six minutes and then went through its rates twice, and the second time counts.

| rows a shard | | highest rate with p99 within 50 ms | searches per CPU-second there | at the highest rate that it carried |
| --- | --- | --- | --- | --- |
| 2,000 | Tidemark, 32 shards | 20,000 | 7,426 | 7,955 at 24,000 |
| | OpenSearch, 1 shard | 6,000 | 1,092 | 1,204 at 7,000 |
| | OpenSearch, 32 shards | none; 326 ms at 300 | | 85 at 500 |
| 20,000 | Tidemark, 32 shards | 12,000 | 3,060 | no higher rate was timed |
| | OpenSearch, 1 shard | 3,000 | 626 | 698 at 4,000 |
| | OpenSearch, 32 shards | none; 143 ms at 200 | | 69 at 400 |

With one shard, OpenSearch has the same rows in it. At either size, one of Tidemark's three runs passed
50 ms at that rate, with 97 and 60 ms. **A cluster that has just started is slower:** at 2,000 rows a
shard and 8,000 searches a second, p99 was 41 to 230 ms straight after the warm-up, and 5 to 9 ms a
minute later. The JVM [compiles the search again](cold-start.md) at a node's first status
calls, drain and ask of another copy.

![Search p99 against offered load, at 2,000 rows a shard](images/latency.svg)

![The same at 20,000 rows a shard](images/latency-20000.svg)

The first chart has 2,000 rows a shard and the second 20,000. Each is `./tidemark bench plot` of the
CSV file beside it. A point on the top edge had over 1% of its searches unanswered.

Every system's cost includes its writes, so it depends on the rate. OpenSearch with 32 shards used
over five of its six cores at any rate. The best that it has done here is 500 searches a second
within 50 ms, at 143 per CPU-second, in a trial on nine cores with 2,000 rows a shard. Tidemark has
over ten times that cost figure at both sizes too.

In one run of 1,046 probes, spread evenly over the three seconds after each of ten batches, 32% of
OpenSearch's answers showed part of a batch and 22% had fewer of its rows than an earlier answer.
Batches took up to 1.8 s to show on every node. With `refresh=true`, in a run on a busy machine, the
shares were 14% and 3% of 1,638 probes.

## Drills

One run each of `./tidemark bench NAME`, on a quiet machine of 8 cores. Each passed every guard, and no search was refused.

| name | result |
| --- | --- |
| `churn` | A 90 s load was served after 103 s, with all newer seals, and older versions were freed at once. |
| `slow-compaction` | It took 92 s. On the slow store, freshness p99 was 125 ms meanwhile and 121 ms before. With `--set cluster.fill=0.2`, 117 and 139 ms. |
| `bad-store` | A lost compaction was redone in 0.8 s and a lost seal put back in 1.1 s. With a fifth of loads hanging, the worst freshness was 3.3 s. |
| `roll --scale 0.01` | At 85% memory, 908 MiB, or 5.5 times the free memory, rolled in 14.9 s. With `--set cluster.fill=0.3`, 1,195 MiB took 15.6 s, so tight memory costs 1.26 times as long a byte. |
| `roll --scale 0.01 --set cluster.fill=0.95 --set drill.share=0.35` | At 94% memory, 6.3 times the free memory rolled in 8.2 s, and no node passed 95%. The worst freshness meanwhile was 212 ms. |
| `swap` | 5,198 segments changed their analyzer in 48 s while 20% of frees failed. |
| `no-room` | The seal was refused, and was saved and served once nodes had been added. |
| `readers` | A stalled reader held 1.00 times its own version through four rewrites. A dead one's data was freed in 20 s. |
| `--scale 0.01 --seconds 180` | Freshness p99 was 207 ms: 69 ms for small seals, and about 213 ms for each of the 11 bulk seals among 699. Superseded data was freed in 418 ms at p99. |
| the same with `--slow-store` | Freshness p99 was 139 ms and at most 283 ms, with 6 bulk seals among 704. |

`churn` runs at 5% memory, so that only the slow load uses the slowed link. At 20%, its seal makes the planner move shards over that link as well.

## Overload

One collection is flooded by clients that never back off, beside four that take 400 searches a second, on two nodes with `--cores=2`. A heavy search sorts 640,000 rows, returns 1,000 and counts every price. These are medians of three runs of `./tidemark bench overload --seed 7 --set drill.seconds=10 --set warmup_seconds=15` at `4b7acad`, on ten cores of a machine whose other cores ran `text`. Each run passed every guard.

| flood | neighbours' p99, ms | answered a second | answers' p99, ms | refused a second | refusals' p99, ms |
| --- | --- | --- | --- | --- | --- |
| none | 6.0 | | | | |
| 16 plain clients | 6.4 | 7,805 | 5.9 | 0 | |
| 256 plain | 5.8 | 14,951 | 35 | 0 | |
| 2,048 plain | 7.8 | 14,156 | 227 | 0 | |
| 5,000 plain | 13 | 13,199 | 485 | 9,698 | 101 |
| 32 heavy | 8.5 | 66 | 733 | 0 | |
| 512 heavy | 12 | 96 | 4,653 | 9,918 | 49 |

Every search of the neighbours was answered, and saves kept a p99 of 105 ms. The largest flood costs 12% of the peak throughput. Its refusals wait because these clients retry at once, which takes them past [the pace of refusals](../docs/limits.md#searches). The 512 heavy clients follow a plain flood, so at first their queue takes in too many of them.

A node's largest resident set was 477, 478 and 566 MiB, of which about 190 MiB were mapped data. So one run went some 80 MiB past the allowance.

## Soak

Two runs of `./tidemark bench soak --seed 157256650941484` at `00ecbff`: box size for 30 minutes, with
pinned cursors and over 6,000 index rebuilds. They ran side by side on one machine. Run A had its files
in memory. Run B had them on disk, and `--warmup 840`. Each figure is the lowest sample in a quarter,
summed over the processes.

| | A, quarter 1 | 2 | 3 | 4 | B, quarter 2 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| segments | 2,126 | 2,593 | 2,751 | 2,777 | 2,752 | 2,760 |
| mappings | 9,655 | 11,554 | 12,068 | 12,402 | 12,272 | 12,646 |
| store, MiB | 4,742 | 4,783 | 4,799 | 4,800 | 4,820 | 4,772 |
| disk caches, MiB | 9,390 | 9,492 | 9,504 | 9,524 | 9,541 | 9,538 |
| catalog, MiB | 4.4 | 5.6 | 6.6 | **7.2** | 6.6 | 7.1 |
| live heaps of 16 nodes, MiB | 234 | 228 | 225 | 225 | 229 | 230 |
| their anonymous memory, MiB | 2,901 | 2,922 | 2,920 | 2,935 | 3,031 | 3,041 |
| live heaps of 2 coordinators, MiB | 53 | 57 | 60 | 63 | 61 | 61 |
| live heap of a worker, MiB | 270 | 271 | 272 | 270 | 272 | 269 |
| threads | 1,217 | 1,177 | 1,185 | 1,207 | 1,181 | 1,195 |
| open files | 3,767 | 3,759 | 3,765 | 3,766 | 3,762 | 3,776 |

**Run A failed one of its 26 guards:** the catalog grew 1.28 times, where 1.2 is allowed. It holds twenty
minutes of receipts, so it grows for that long. Run B passed all 26, with the catalog at
7.1 MiB in both its last quarters. Segments and mappings rise for the first 15 minutes, from freshly
compacted data. No node used more than 273 MiB of its allowance, every batch was served, and none of 15
million answers was wrong.

| ms | freshness p50 | p99 | maximum | search p99 |
| --- | --- | --- | --- | --- |
| A | 12 | 69 | 602 | 5.9 |
| B | 15 | 83 | 22,020 | 7.4 |

Both maxima fell in one spell. When B's hot spots moved, its nodes went from 4 cores to 19, and the
machine had none to spare. For 12 s, B's search p99 was 1 to 3 s.

## Each kind of search

```sh
./tidemark bench kinds
./tidemark bench kinds --set data.min_rows_per_shard=20000 --set data.max_rows_per_shard=20000
verify/e2e/grocery --time products.csv.gz purchases.csv.gz
```

One run each, with the cluster and its client on four cores of a busy machine, so compare within a column more than across. Searches go one at a time, after a minute of warm-up, and their answers are checked. A cell gives **the Java client / plain HTTP with `min_version` / plain HTTP without**, or the first and last of those. The grocer's rows are [a real catalogue](../docs/import.md), with no vectors.

| | 64,000 rows | 640,000 rows | the grocer's 92,331 rows |
| --- | --- | --- | --- |
| text, p50 ms | 0.7 / 1.0 / 5.3 | 1.4 / 1.3 / 6.0 | 0.5 / 0.5 / 4.6 |
| text and price, p50 ms | 0.8 / 1.1 / 5.3 | 1.5 / 1.4 / 5.8 | 0.5 / 0.4 / 5.7 |
| filter, p50 ms | 1.4 / 1.2 / 5.2 | 2.3 / 2.2 / 5.0 | 0.6 / 0.4 / 3.2 |
| facets, p50 ms | 1.3 / 1.2 / 5.0 | 1.5 / 1.7 / 4.7 | 0.5 / 0.5 / 2.9 |
| a facet of many values, p50 ms | 12 / 13 / 17 | 40 / 42 / 29 | 3.7 / 2.2 / 6.6 |
| sort, p50 ms | 1.4 / 1.4 / 5.1 | 2.1 / 1.7 / 5.1 | 0.5 / 0.4 / 2.9 |
| look-up, p50 ms | 0.8 / 0.8 / 5.0 | 0.8 / 0.9 / 4.7 | 0.3 / 0.2 / 3.3 |
| a second page, p50 ms | 1.3 / 1.5 / 5.2 | 1.6 / 1.7 / 5.5 | 0.7 / 0.3 / 2.3 |
| vector, p50 ms | 2.2 / 2.8 / 5.1 | 6.3 / 5.6 / 7.5 |  |
| paging through all, thousand rows a second | 112 / 119 | 123 / 115 | 148 / 145 |
| paging through all in stock, thousand rows a second | 115 / 112 | 92 / 85 |  |
| import until served, thousand rows a second | 67 / 78 | 131 / 108 | 109 / 99 |

- Without `min_version`, a search is confirmed through the Raft log, which takes most of its time.
- The facet of many values is of prices (up to 50,000), or of the grocer's manufacturers. Its time grows with the values in each segment.
- Ten times the rows made no search over 3.3 times as slow. A node's resident set was 205 MiB above its mapped data with the fewer rows, and 266 MiB with the more.
- Paging through a filter counts its matches again for each page, so its rate falls as the collection grows.

## What TLS costs

Three runs of `ExchangeBenchmark` in `wire`'s tests, on a busy machine, with 64 exchanges of 300 and 3,000 bytes in flight: an exchange between processes takes 7.3 to 8.0 CPU-µs at both ends together, and 15.7 to 17.4 with mutual TLS.

## The engine beside bare Lucene

`tidemark bench engine` times the engine alone, on one thread and with no cluster: compiling a search, running it, fetching its hits and merging. It uses the rows and searches of [the benchmark workloads](../docs/benchmarks.md). Beside it runs a plain Lucene 10.6 `IndexSearcher`, with the same rows in the same segments, exact counts and no query cache. Neither caches results.

```sh
export TIDEMARK_JAVA_OPTS='-XX:+UseSerialGC -Xmn32m -Xmx6g --add-modules=jdk.incubator.vector'
./tidemark bench engine --seconds 0.6 --span 8                       # A
./tidemark bench engine --seconds 0.6                                # B
./tidemark bench engine --seconds 0.6 --rows 20000 --collections 1   # C
./tidemark bench engine --seconds 0.6 --dimensions 32 --collections 1
```

Every collection has 32 shards, and three batches of 200 rows that are not yet compacted. Figures are CPU microseconds, with Lucene's in brackets, as the median of three runs. They are from four cores of a busy machine, whose other work shared the caches, and runs differed by up to a factor of three.

| | A | B | C |
| --- | --- | --- | --- |
| rows a shard | 2,000 | 2,000 | 20,000 |
| segments | 7 | 35 | 35 |
| title words | 48 (136) | 85 (556) | 190 (382) |
| title words and a price range | 43 (197) | 130 (668) | 222 (943) |
| title words and two facets | 76 | 207 | 263 |
| brands, a price range and stock | 164 (883) | 275 (1,694) | 422 (3,009) |
| one category, sorted | 83 (407) | 278 (1,068) | 340 (2,835) |
| up to five ids | 12 (66) | 11 (357) | 9 (175) |
| all rows by price | 12 | 26 | 37 |
| all rows, a facet of 200 values | 98 | 338 | 239 |
| all rows, a facet of prices (up to 50,000 values) | 4,109 | 5,889 | 22,527, and once 142,489 |
| a page of 1,000 by id | 808 | 1,046 | 836 |
| a page of 1,000 by price | 1,595 | 2,572 | 2,962 |

The ten nearest of 64,000 vectors of 32 dimensions, half of the time within one category, take 659 µs (Lucene: 2,266). At that size the engine scans, so the answer is exact.

Building a segment takes 14 µs for 3 rows, and about 0.4 ms for 200.
