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

## The run before it

The first attempt gave 24 cold JVMs the full rate at once, on a machine already at a load of 60. It
never caught up. With 10,000 searches under way the Java client hedged them all and ran out of file
descriptors at 20,000 sockets, and about 700 searches a second were answered, none wrongly. The client
now bounds its connections and hedges, and the warm-up ramps.
