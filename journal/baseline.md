> Partly overtaken by [Performance](../docs/performance.md): the current figures.

# The baseline

Commit `243b6e2` is the first that ran the `tidewell` workload at box size for five minutes with every
guard met. Later versions are measured against it.

```sh
./tidemark bench --scale 0.08 --seed 248054990127631 --set searches.pin_every=8
```

That commit's workload pinned the cursors of one collection in eight. The default is now none, since
the workload asks only for paging, so give `searches.pin_every` the same value on both sides of a
comparison. No other setting has changed.

It ran once, on 32 virtual AMD EPYC cores with 125 GB and a directory store. Builds and other tests
shared the machine (load average 28 to 63), most heavily in the first minute, where every worst
second lies. The tails below are therefore no measure of the system alone.

| ms | count | p50 | p99 | max | worst collection's p99 |
| --- | --- | --- | --- | --- | --- |
| freshness | 9,558 | 28.9 | 367 | 4,522 | 4,522 |
| save | 9,558 | 15.7 | 210 | 4,325 | 4,325 |
| search | 1,052,237 | 1.6 | 34.6 | 561 | 214 |
| freeing | 3,945 | 101 | 1,212 | 2,802 | 2,802 |

The cost was 332 searches per CPU-second: 5.82 cores of nodes, 3.17 of workers and 1.57 of
coordinators. The 22.2 million rows took 85% of 24 budgets of 539 MiB, and the fullest node reached
96%. Of 1,214,836 answers none was wrong, 20,421 having been checked against every row. All 10,885
batches were served and 463 analyzer changes finished. The slowest batch was a bulk seal in a
collection with vectors, and nearly all its time passed before it was saved.

## Against the baseline

`243b6e2` and `dba5a41` ran alternately on one quiet 32-core machine, with the seed above, no pinned
cursors, 50 s of warm-up and 50 s timed. Each kept its own loaded data between runs. All six runs met
every guard.

| run | commit | freshness p50, p99, max, ms | search p99, ms | freeing p99, ms | searches per CPU-second |
| --- | --- | --- | --- | --- | --- |
| 1 | baseline | 33.8, 1,036, 3,047 | 11.0 | 2,081 | 297 |
| 2 | later | 29.1, 126, 659 | 9.7 | 713 | 296 |
| 3 | baseline | 28.8, 145, 2,064 | 9.9 | 897 | 303 |
| 4 | later | 29.4, 137, 340 | 10.2 | 586 | 291 |
| 5 | baseline | 30.0, 144, 2,228 | 9.5 | 856 | 296 |
| 6 | later | 26.9, 121, 289 | 9.2 | 688 | 308 |

The tail of freshness fell, as seals no longer build vector graphs. **Cost did not change.** The
baseline already had the faster engine format, and we suspect that compiling is much of the CPU of
29 JVMs in runs this short, but did not measure it. Freshness p99 still misses 100 ms: 18 of the 1,609
seals had 10,000 rows, and half of those took over 150 ms.

## Against the baseline, with bulk seals built in even parts

`243b6e2` and `c8399d6` ran alternately on one quiet 32-core machine, with no pinned cursors, 40 s of
warm-up and 70 s timed. Each pair had a new random seed, and each run loaded its own rows. All six met
every guard.

| run | commit | seed | freshness p50, p99, max, ms | bulk seals, and their p50 | search p99 | freeing p99 | searches per CPU-second | workers' cores | analyzer changes | settling after the load, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | baseline | 1207455763 | 28.2, 79.4, 1,655 | 18, 185 | 9.7 | 598 | 328 | 3.31 | 181 | 38 |
| 2 | later | | 28.3, 64.5, 147 | 18, 81 | 9.1 | 721 | 366 | 2.07 | 260 | 36 |
| 3 | baseline | 4104562448 | 28.9, 75.8, 375 | 21, 195 | 8.6 | 885 | 326 | 3.15 | 176 | 22 |
| 4 | later | | 27.6, 63.2, 122 | 21, 87 | 9.7 | 672 | 350 | 2.09 | 252 | 67 |
| 5 | baseline | 959511088 | 29.3, 68.6, 1,491 | 17, 201 | 14.0 | 815 | 302 | 3.36 | 153 | 32 |
| 6 | later | | 27.9, 61.7, 123 | 17, 82 | 9.9 | 758 | 342 | 2.11 | 229 | 76 |

All three seeds happened to draw under 1% of bulk seals, so **the baseline met 100 ms here too**, and
p99 says little. The bulk seals' own column is the comparison, and [the runs with twice as
many](seal-path.md#where-a-bulk-seals-time-went) are the test of the target. Each commit ran its own
generator, and the baseline's was slower to make a bulk batch, which may be part of its figures.

The gain in cost is all the workers'. They did about 45% more analyzer changes with a third less CPU.
Small seals are hardly faster. Settling after a load took longer in two pairs of three, although the
whole of runs 3 and 4 differed by only 18 s; we did not find out how much of that is graphs left to
compaction, and how much the smaller parts.

## The run before it

The first attempt gave 24 cold JVMs the full rate at once, on a machine already at a load of 60. It
never caught up. With 10,000 searches under way the Java client hedged them all and ran out of file
descriptors at 20,000 sockets, and about 700 searches a second were answered, none wrongly. The client
now bounds its connections and hedges, and the warm-up ramps.

## 0.4.0 against the baseline

`243b6e2` and `c143fccb` took turns on one quiet virtual machine of 32 cores. Each loaded its rows once, and restarted on them for each run:

```sh
./tidemark bench --scale 0.08 --seed 316637217 --set searches.pin_every=0 --dir D --record D.rec --warmup 150 --seconds 60
```

All six runs met every guard. The seed drew 0.79% bulk seals, so p99 is a small seal's. Times are p50 / p99 in ms.

| | the baseline | 0.4.0 |
| --- | --- | --- |
| all seals | 23.4 / 56.3, 22.9 / 60.4, 22.1 / 57.3 | 8.9 / 28.9, 10.1 / 29.4, 9.2 / 27.6 |
| the slowest | 222, 214, 266 | 82, 98, 79 |
| seals of up to five rows | 23.0 / 46.6, 22.4 / 48.4, 21.6 / 45.1 | 8.6 / 18.8, 9.7 / 21.9, 8.9 / 21.0 |
| bulk seals, p50 | 159, 172, 172 | 70, 74, 72 |
| searches' p99; the slowest | 7.1, 6.8, 6.6; 54, 46, 49 | 6.5, 6.7, 6.5; 74, 36, 28 |
| freeing | 97 / 520, 96 / 487, 95 / 422 | 133 / 412, 136 / 463, 134 / 418 |
| searches per CPU-second | 406, 412, 415 | 562, 532, 552 |
| analyzer changes finished | 373, 360, 389 | 636, 627, 653 |
| a node's budget, and the share in use | 474 MiB, 84% | 182 MiB, 88 to 89% |

Freeing is slower at the median. Everything else is level or better.
