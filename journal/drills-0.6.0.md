# The drills of 0.6.0

Each figure is of a single small run, on 32 cores that were shared with builds and other clusters. *Load* is the machine's load average. So these runs can show a wrong answer, a lost write or a stall, but say little of speed. No run had a wrong answer, lost an acknowledged write or took a node over its budget.

## No false change of leader

Three coordinators, three nodes and a worker took about nine writes a second for 42 minutes, at b4120979. The load was 127 on average and 461 at most, and the whole CI ran beside them. **The leader never changed.** The only planner began as the group was founded. All 22,205 writes were saved, the slowest in 0.99 s.

## `tiny`

`tiny --scale 0.006 --collections 1200 --writes 2000` **did not save every write here.** That command fills nodes to 61%. For 75% it needs `--set cluster.budget_bytes=55500000`.

| full after loading | build | load | saved, of those offered |
| --- | --- | --- | --- |
| 61% | b4120979 | 128 | 80% |
| 76%, at a third of the size | caf6269c, before [the new choice of flushes](tails-after-a-burst.md) | 156 | 38% |
| 79%, the same | b4120979 | 320 | 23% |
| 75% | with the fix of TAIL-30 | 220 | 16% |

In each, tails filled the nodes and writes waited for flushes, until the generator had 4,000 under way and dropped the rest. The machine explains much of that: in the last run all processes together got 5 cores, and a commit took 70 to 200 ms. With the same shape from 76%, the simulator saves everything. From 86% it showed a fault of the product, [TAIL-30](bugs/TAIL-30.md), which is fixed. Whether real processes meet the target from 75% still needs a quiet machine.

## `storefront`

`storefront --scale 0.01 --warmup 20 --seconds 45` passed 9 of 10 guards, on nodes 89 to 93% full at a load of 181. No cursor was lost or refused, which is what [failed before](bugs/MEM-10.md). Two of 26,293 searches timed out.

It missed search p99, with 643 ms. The machine is the likely cause: the generator itself sent 44 ms late at p99, and look-ups by id took 362 ms, as long as facets. But pages took 2.7 s at p99, and the worst second was during the rewrite. That difference was not traced. The slowest write, of 4.0 s, was a batch of the rewrite that got `no_room` eight times.

## The drills

Most had fewer rows and shorter waits than their defaults, and the last four ran at `--scale 0.01`.

| drill | load | guards passed |
| --- | --- | --- |
| `no-room`, `churn`, `readers`, `slow-compaction`, `catch-up` | 44 to 122 | all |
| `bad-store` | 192 | All but search p99, at 109 ms. A lost seal took 36 s to settle, which was not traced. |
| `swap` | 119 | All but search p99, at 170 ms |
| `overload` | 87 | 22 of 23. Beside 32 heavy clients, the neighbours had a p99 of 78 ms. |
| `roll`, `restart`, `failures` | 40 to 177 | all |
| `sick-node` | 90 | 15 of 17. The worst freshness was 553 ms beside a late node and 512 beside a paused one, against 500. The first write went through the late node, whose delay of 250 ms it met twice. |

Interrupting one showed [CLI-50](bugs/CLI-50.md).

## What each failure costs a client

Four collections took 20 writes and 100 searches a second, at a load of 40 to 118.

| failure | longest time without a save, s | allowed |
| --- | --- | --- |
| the leader is killed; stopped; paused | 0.50; 0.37; 1.33 | 1; 0.5; 2 |
| its disk hangs; it is cut from the nodes | 2.2; 2.7 | 3; 5 |
| a worker is killed; everything restarts in turn | 0.22; 0.52 | 0.6 |
| the store hangs for 20 s | 0.23 | 1 |
| a zone is lost | 1.9 | 2.5 |
| the other two coordinators then restart | **until `--force`** | 20 |
| `--force` is given | **20.5** | 20 |

A leader whose disk took 2 s gave way. A killed, stopped or paused node lost no call of the client's, and freshness stayed within 0.21, 0.23 and 0.61 s.

- Two that restart together [wait by design](recorded-absences.md#what-still-waits). So do two that return after a clean stop of all three, which was not run.
- Of the 20.5 s, 14 passed before the command's order reached a coordinator, and 4.4 more until there was a planner. The first part was not traced.
- When the leader was stopped, searches without `min_version` paused for **0.50 s, against 0.4**. There was no planner for 0.16 s of that.
