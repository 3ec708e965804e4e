# The seal's path: hedged uploads, delivery to nodes, parallel builds

## The problem

Freshness runs from a writer's batch until every entry answers with it. On a cloud store (first byte p50 20 ms, p99 120 ms) the plain path pays for the store twice: one PUT, and then the slowest of the GETs that each copy makes for each object. On a directory the store is nearly free, and what is left is building.

CPU of one thread for rows with an eight-word title and four other fields, the median of many builds:

| rows | parse | build |
| --- | --- | --- |
| 3 | 0.08 ms | 0.17 ms |
| 200 | 0.6 ms | 0.9 ms |
| 10,000 | 29 ms | 86 ms |

So a small seal's time is all hops, syncs and the store, and a bulk seal's is CPU. The first seal of a fresh cluster took 0.71 s against 0.06 s for the next. A worker now seals a made-up batch before it listens, and the first took 0.34 s; the other processes are still cold. Each is a single reading on a busy machine.

## Hedging the PUT

A second PUT, under another name, starts when the first has taken twice the running median. 4,000 PUTs of 2 KB on the slow store, three runs each:

| ms | p50 | p99 | p99.9 | requests for each PUT |
| --- | --- | --- | --- | --- |
| one request | 27, 23, 22 | 138, 119, 114 | 240, 209, 300 | 1.00 |
| hedged | 25, 24, 23 | 86, 87, 82 | 107, 118, 109 | 1.16 |

Kept. Hedges are capped at a quarter of requests, so that they cannot double the load on a store that is already struggling. The slow store draws each delay independently, which flatters hedging: a real store's slow requests are more likely to come together.

## Fetching from the store, or receiving from the worker

With fetching alone (the parent of commit 243b6e2), nodes read every object from the store. With delivery, the worker sends a change of up to 512 KB to the collection's nodes just before it submits it.

The first idea was to send while uploading. But a hedged upload has no name until it has won, and matching bytes to objects by length and checksum alone would stake a right answer on 32 bits. Sending after the upload loses nothing, because the bytes only have to beat the catalog's commit and the planner's command.

Freshness in ms, three alternating runs each on an otherwise idle 32-core machine. "Before" is commit 2772a44 with delivery and parallel builds turned off in the source. Bulk seals are too large to be delivered and the others too small to be built in parallel, so each row shows one change.

```sh
./tidemark bench --scale 0.01 --set data.max_rows_per_shard=1500 --set searches.rate=400 \
  --set searches.pin_every=0 --set seals.rate=32 --set cluster.fill=0.4 \
  --set rebuilds.at_once=0 --warmup 20 --seconds 35 [--slow-store]
```

| | before | after |
| --- | --- | --- |
| slow store, a few rows, p50 | 95, 92, 96 | 49, 47, 47 |
| slow store, a few rows, p99 | 169, 172, 174 | 111, 112, 111 |
| slow store, 10,000 rows, p50 | 332, 260, 336 | 242, 237, 268 |
| slow store, all, p99 | 295, 206, 299 | 130, 185, 124 |
| directory, a few rows, p50 | 23, 23, 25 | 25, 24, 24 |
| directory, a few rows, p99 | 44, 50, 46 | 49, 51, 50 |
| directory, 10,000 rows, p50 | 150, 200, 169 | 134, 122, 146 |
| directory, all, p99 | 54, 171, 50 | 130, 59, 102 |

Delivery halves freshness on the slow store and does nothing on a directory, so it stays. Fetching stays as the fallback and for large changes. Gathers are delivered too, since seals would otherwise wait behind their loads. The cost is 2 MB of a node's fixed allowance, and bytes sent to nodes that hold other shards of the collection.

An earlier pair of runs, side by side on a machine at load 50 or more, had p50 165 against 116 ms but a *worse* p99 with delivery: 426 against 1,409 ms. In both a node's memory had reached 100%, and the worst seconds were a bulk seal's. With pinned cursors off and more room, that tail was gone from both. Its likely cause is a bulk seal waiting for room, with the collection's later seals behind it.

## Building a bulk seal in parallel

A batch of 5,000 rows or more is parsed in pieces and built as up to eight segments, each over a run of shards. Four parts were expected to cut 115 ms of CPU to about 30 ms of waiting. They saved about 35 ms on a directory (169 to 134, from 6 to 21 samples a run). Why the gain is so much smaller was not established; these JVMs were under a minute old.

It is kept, but it misses its aim: a 10,000-row seal still takes over 100 ms. One seal in a hundred is of that size, so the p99 over all seals lands on one side of the target or the other according to how many a run draws. The "all" row for a directory shows that and little else.

The parts matter more where rows have vectors. Whole, 10,000 such rows are too large to span shards, so each shard's segment gets an HNSW graph during the seal: the baseline's worst freshness, 4.5 s, was one of these. Each part is small enough to span, and a spanning segment needs no graph until it is compacted. Five alternating builds of 10,000 rows with 32 dimensions, on a machine at load 110, took 3,294, 536, 895, 1,033 and 403 ms whole, and 400, 180, 230, 86 and 105 ms in parts.

## Not built

Concurrent small writes could share one segment. That needs one catalog entry to answer for several idempotency keys, and a small build costs 0.25 ms, so there was little to gain in the worker. Gathering deals with the number of segments.
