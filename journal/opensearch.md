# Comparing with OpenSearch

The target is ten times OpenSearch's searches per CPU-second with the same 32 shards, and twice what
it does with one. `bench/sweep` gives both the same rows, queries, writes and cores. Both run
without a result cache, and OpenSearch's totals are held to the same record of writes, which shows
that the two were asked the same thing.

## Every run

Commit `adb3c98`, 2,000 rows a shard, three runs. The three systems ran at the same time on one quiet
32-core machine, on six cores each, and the generators shared the other fourteen. Each rate was timed
for 15 s. The first rate (8,000, 2,000 and 250) followed 75 to 90 s of warm-up, and the rest came in
rising order.

| system | offered a second | p99, ms | searches per CPU-second |
| --- | --- | --- | --- |
| Tidemark, 32 shards | 2,000 | 5.7 / 5.8 / 5.3 | 1,134 / 1,151 / 1,210 |
| Tidemark, 32 shards | 4,000 | 5.7 / 6 / 5.3 | 2,644 / 2,695 / 2,758 |
| Tidemark, 32 shards | 8,000 | 6.8 / 5.6 / 4.4 | 3,400 / 3,248 / 3,661 |
| Tidemark, 32 shards | 12,000 | 5.4 / 10 / 6 | 5,440 / 5,106 / 5,414 |
| Tidemark, 32 shards | 16,000 | 47.9 / 17.5 / 9.5 | 5,606 / 5,628 / 6,074 |
| Tidemark, 32 shards | 20,000 | 346.1 / 272.4 / 27 | 6,273 / 6,042 / 6,129 |
| Tidemark, 32 shards | 24,000 | never / 189.4 / never | 6,832 / 7,083 / 6,673 |
| OpenSearch, 1 shard | 1,000 | 10.3 / 13.2 / 9.9 | 395 / 379 / 407 |
| OpenSearch, 1 shard | 2,000 | 10.9 / 8.5 / 9.8 | 573 / 592 / 618 |
| OpenSearch, 1 shard | 3,000 | 20.4 / 22.5 / 11.2 | 695 / 664 / 830 |
| OpenSearch, 1 shard | 4,000 | never / 70.7 / 91.1 | 982 / 761 / 788 |
| OpenSearch, 1 shard | 5,000 | never / 131.1 / never | 1,032 / 940 / 900 |
| OpenSearch, 32 shards | 150 | 134.1 / 164.9 / 118.8 | 29 / 28 / 28 |
| OpenSearch, 32 shards | 250 | 259.1 / 409.6 / 191.5 | 45 / 43 / 45 |
| OpenSearch, 32 shards | 350 | 5,931 / 749.6 / 712.7 | 61 / 60 / 62 |
| OpenSearch, 32 shards | 450 | 3,358.7 / never / never | 79 / 74 / 26 |

In the third run the time allowed ran out around OpenSearch's last rate, so that point is doubtful.

## What went wrong

- **OpenSearch with 32 shards was not warm.** It used over five of its six cores at every rate, and
  its cost fell with each later step. An early trial on nine cores had reached 7 to 8 CPU-ms a search
  and 400 to 500 searches a second within 50 ms. That is the better figure for it, so the docs give
  both and the claim rests on the trial's. A warm-up of several minutes would settle it.
- **Probing overloaded it.** The first probes for partial answers covered all eight collections, took
  8.4 of nine cores on a busy machine and delayed the refreshes that they timed. They now cover two.
- **We expected searches to be most of our own cost.** At 2,000 a second the system used 1.7 cores
  and at 16,000 only 2.8, so about 1.5 cores go to writes, status, Raft and compiling, and a further
  search costs about 80 µs. Cost must be quoted with its rate.
