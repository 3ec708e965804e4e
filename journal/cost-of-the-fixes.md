# What the fixes after 367849ef cost small writes and searches

`tidemark bench prices --scale 0.25 --writes 2000 --warmup 35 --seconds 25` ran 367849ef and a3aba491 in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. It has six nearly full nodes, 300 collections, uneven traffic, 750 searches a second and new data in each run. Every write was saved, and no answer was wrong.

| ms, in each run | 367849ef | a3aba491 |
| --- | --- | --- |
| save, median | 5.6, 5.9, 6.1 | 5.3, 5.4, 5.2 |
| save, p99 | 19.6, 17.4, 19.2 | 15.4, 18.2, 17.3 |
| freshness, p99 | 36.1, 33.5, 37.1 | 30.8, 34.3, 32.6 |
| freshness, slowest | 60, 51, 53 | 60, 57, 81 |
| search, median | 3.0, 3.0, 3.1 | 2.7, 2.7, 2.6 |
| search, p99 | 15.0, 13.6, 15.0 | 12.6, 13.3, 12.0 |

The later commit is no slower but for its slowest calls. It also has the speed work of f67d86e3, which can hide a cost of the fixes. They were not timed apart.

The same command then ran 367849ef and aea62565 in turn. Each commit's first run failed its guards on latency, while other work took the host's CPU. No answer was wrong.

| ms, in each run | 367849ef | aea62565 |
| --- | --- | --- |
| save, median | 10,617, 7.3, 5.9 | 17.9, 6.7, 6.1 |
| save, p99 | 29,491, 26.8, 19.5 | 119, 22.9, 21.8 |
| freshness, p99 | 29,753, 51.5, 38.7 | 225, 41.0, 39.7 |
| search, median | 104, 3.4, 3.1 | 6.1, 3.2, 2.9 |
| search, p99 | 893, 20.6, 16.0 | 61.7, 15.7, 15.0 |

A third time it ran 367849ef and 323338d7, on an idle machine. Every guard passed.

| ms, in each run | 367849ef | 323338d7 |
| --- | --- | --- |
| save, median | 5.4, 5.9, 5.3 | 5.6, 5.3, 5.5 |
| save, p99 | 18.2, 18.0, 16.8 | 17.4, 16.8, 17.4 |
| save, slowest | 43, 47, 39 | 59, 47, 46 |
| freshness, p99 | 35.1, 33.0, 30.8 | 34.0, 29.7, 32.0 |
| search, median | 2.9, 3.0, 2.8 | 2.8, 2.6, 2.7 |
| search, p99 | 14.3, 14.8, 13.6 | 13.6, 12.6, 13.1 |

This workload has no import, delete by filter, phrase, restore or own engine. Their fixes do cost more, as each file in [`bugs`](bugs) says, and were not timed in this way.
