# A copy on one node, or spread

Spreading a copy lets one search use several cores, and costs a message for each node. Early trials put an exchange at about 50 µs, and a text search of 64,000 rows takes 31 to 86 µs in the engine, so copies were packed from the start. That was a sum, and it said nothing of large collections.

## Both ways

`d2949d3` has both. With `Trial.SPREAD` set to 3, each copy of a new collection goes to three nodes and is never packed. `6e9e3e5` removed it.

Each run was `bench --scale 0.02 --seed 7 --warmup 55 --seconds 55` at `4169a8a`: Tidewell's skewed traffic on six nodes, on ten cores of a 32-core AMD EPYC machine whose other cores ran two more such clusters. The two ways alternated, packed first. Every run passed every guard. The host withheld 545 CPU-seconds from the first packed run and 33 from the second, against 3 to 17 from the others.

Usual collections, with `--set cluster.fill=0.7`, at 800 searches a second:

| | packed | spread |
| --- | --- | --- |
| search p50, ms | 1.3, 1.3, 1.1 | 1.6, 1.8, 1.8 |
| search p99, ms | 6.5, 6.3, 5.9 | 7.0, 7.2, 7.4 |
| the worst collection's p99, ms | 17.0, 16.3, 13.0 | 11.1, 13.1, 11.7 |
| nodes' cores | 1.87, 1.88, 1.66 | 2.02, 2.17, 2.23 |
| searches per CPU-second | 208, 207, 227 | 202, 193, 191 |
| freshness p99, ms | 79, 81, 61 | 62, 70, 75 |

Six large collections (20,000 to 30,000 rows a shard, up to 32 shards, no vectors, 30% memory), at 600 searches and 4 seals a second:

| | packed | spread |
| --- | --- | --- |
| search p50, ms | 2.2, 1.8, 1.4 | 2.2, 2.2, 2.1 |
| search p99, ms | 10.2, 7.7, 6.5 | 9.0, 8.5, 8.2 |
| the worst collection's p99, ms | 11.8, 8.3, 6.7 | 9.5, 9.1, 8.4 |
| nodes' cores | 2.15, 1.97, 1.67 | 2.07, 2.08, 2.04 |
| searches per CPU-second | 139, 146, 160 | 143, 146, 147 |
| freshness p99, ms | 79, 63, 49 | 50, 69, 46 |

## The choice

Packed. With usual collections, spreading cost the nodes 16% more at the median and added half a millisecond to p50. Its one gain was the worst collection's p99.

Wrong guess: that spreading would win on the large collections. At up to a million rows it was no faster. Larger ones were not tried, and they are split by their size anyway.

The price of packing is that a collection which turns hot has only two nodes until more copies load. `hot-collections.md` is about that.
