# Copies for heat cost freshness

## The problem

Every copy of a collection loads every seal, and every node with a part of one is an entry that must answer with it. At full size the hottest collection had 13% of the seals and about 20 entries, while no node was over 29% busy. Its freshness was the slowest of 20 offers, and that stage took 21 ms in the worst twentieth of seals. The planner's work for a seal grows with the replicas too.

## What changed

Copies for heat left the search for moves. They are optional, so they are never moved or mended: `ExtraCopies` places each in one proposal, whole if a node has room and otherwise in at most four parts, and drops any that is in trouble. Before, the search placed them a few shards at a time wherever a little room was left, which is where the turns of 13 s went.

Whole copies alone will not do. At Tidewell's size an average copy is 11% of a node, and about 8% is free.

A hot collection then got enough copies to use 20% of each node, not 10%. That change alone, in `bench planner` at 300 nodes, two runs side by side on a shared machine:

| share of a node | CPU for each seal | a turn, p99 | a seal's wait, p99 | memory with the extra copies |
| --- | --- | --- | --- | --- |
| 10% | 1,138 µs | 2.55 ms | 6.3 ms | 92.4% |
| 20% | 923 µs | 1.13 ms | 3.6 ms | 91.1% |

The price is that a hot collection's nodes are busier: about 40% of their cores where the mean is 20%. The rule that added one more copy every 2 s while a node stayed hot is gone too. It added copies of a collection that was no longer the cause.

In the run at 10%, the failed node's copies took 16 s to replace, against 0.3 to 0.7 s in every other run. That was not traced.

## Split copies cost more than they gave

At full size a later run had dozens of entries for its hottest collection, and its freshness p99 went from 104 to 175 ms. Its seed made collections of 248,000 to 457,000 rows the hottest, where the earlier seed's had at most 239,000. Those fit whole on no node.

We gave one collection of 466,000 rows that load, 5,700 searches and 50 seals a second, on 24 nodes of two virtual machines with 8 cores. A third had the rest. The planner printed each copy's load twice a second.

```sh
tidemark bench tidewell --scale 0.08 --seed 11 --warmup 60 --seconds 40 --set searches.rate=6800 \
  --set seals.rate=60 --set searches.collection_skew=3 --set searches.hot_spot_seconds=0 \
  --set searches.scanned_share=0.002
```

| one run each | entries | searches answered a second | their p99 | freshness p50 / p99 | nodes' cores |
| --- | --- | --- | --- | --- | --- |
| copies for 20% of each node | up to 15 | 2,385 | unanswered | 11 s / 35 s | 11.8 |
| no extra copies | 2 | all 7,472 | 36.4 ms | 18.9 / 115 ms | 8.5 |
| the rules below | 2 | all 7,473 | **50.2 ms** | 15.6 / 101 ms | 8.6 |

The last two placed the same copies, so they show the noise, and the last missed its guard by 0.2 ms. Its two nodes were 50 to 70% busy. Two machines saturate sooner than 25, so the first row overstates the harm at full size.

| cause | rule |
| --- | --- |
| The load was 1.2 nodes' worth, which asked for six copies and kept ten. | A node is hot at 40%, and copies aim at 30%. |
| Each extra copy was in four parts. A search then asks four nodes or more, and took about three times the CPU. Every part is an entry, so split copies also drew most of the searches. | A copy is split only if those asked for would be over 80% busy alone, and only until none is hot. |
| An evicted part left its siblings, and the gap was filled with up to four more. In a run of 36 nodes, four copies had 24 entries. | The rest of a copy goes with its part. |
| Copies followed the highest reading of 30 s. A collection that lacked room also dropped its own copies at each low reading, and then asked again. | Copies go by the mean of 30 s. Only one that has cooled gives way at once. |

The rules were not measured one by one. At full size, with the same seed and 210 s timed, they gave at most 8 entries. Freshness was 23.7 / 116 ms and searches 3.4 / 29.3, on 47 cores of nodes where there had been 60. That was one run, and had other changes too.

The bar for splitting first counted whole extra copies too. One of those could then arrive between two nodes' first reports, and leave three copies at 67% for good.

**Wrong guess: that the benchmark's probes fed the heat.** They come to about 1% of a node for each part, and count like any other search.

Not tried: having an entry prefer the fewest nodes, or clients prefer whole copies. Either would make split copies cheaper.
