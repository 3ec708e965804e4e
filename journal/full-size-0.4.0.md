# Running 0.4.0 at full size

Every figure is from one run of `0b3f5acf`, unless it says otherwise. Times are p50 / p99 in ms.

The machines were virtual, with 8 AMD EPYC cores and 32 GB. Their traffic went through tunnels that use their own cores, with a round trip of 2.0 / 7 to 10, and their speeds differ. The store was [the stand-in](many-machines-launcher.md), in memory and made slow, so no figure is a real store's. Each of 39 machines ran:

```sh
T="--topology examples/topologies/tidewell.json --machine NAME"
tidemark up $T &
tidemark bench tidewell --scale 1 --seed 7 --warmup 150 --seconds 600 --set searches.scanned_share=0.002 $T
```

We added hosts' names and a log of pauses to the topology. As in the profile of 0.3.0, one answer in 500 was compared with a full scan, and every hit was checked. That profile had four machines for generators where these runs had eight, and did not touch its servers' heaps beforehand.

| | aim | 0.3.0 | now | |
| --- | --- | --- | --- | --- |
| all seals, p99 | 150 | 341 | 104 | met |
| seals of up to 200 rows | 20 / 50 | about 43 at p50 | 18.8 / 55.6 | **missed** at p99 |
| seals of 10,000 rows | 180 / 400 | 363 / 728 | 131 / 272 | met |
| the slowest batch | 1 s | over a minute | 1.5 s | **missed** |
| small writes a second, with p99 within 100 | 3,200 | under 400 | 1,600 | **missed** |
| cores in use on nodes | 35 | 57 | 48 | **missed** |
| the slowest save when the leader is killed | 3 s | 11 s | 2.2 s | met |
| the slowest save after a zone's cut heals | 5 s | 28 s | 4.5 s | met |
| 1,000 nodes at 4,000 seals a second, p99 | 150 | collapsed | 332 | **missed** |

## Ten minutes at the peak

300 nodes held 1,200 collections at 85% of their memory, and served 43,783 searches and 400 seals a second. All nine guards passed: of 31 million answers none was wrong, and no search went unanswered. Searches took 3.1 / 16.5. Nodes used 48.2 cores, workers 4.2 and coordinators 2.7, which is 795 searches per CPU-second. The planner's thread was 43% busy.

Freshness was 18.9 / 104, and 135 at p99.5, with 0.99% bulk seals drawn.

| mean ms by stage | up to 5 rows | their slowest 5% | 200 rows | their slowest 5% | 10,000 rows | their slowest 5% |
| --- | --- | --- | --- | --- | --- | --- |
| p50 / p99 | 18.4 / 48.9 | | 22.0 / 92.7 | | 131 / 272 | |
| client and probe | 2.6 | 11.1 | 2.7 | 7.8 | 2.6 | 18.1 |
| receive | 0.1 | 0.1 | 0.3 | 2.6 | 21.8 | 47.7 |
| network | 10.5 | 17.1 | 11.5 | 14.5 | 15.7 | 26.5 |
| rules | 0.1 | 0.2 | 0.7 | 7.2 | 10.3 | 11.8 |
| parse and build | 0.3 | 0.4 | 1.5 | 2.4 | 21.2 | 30.1 |
| upload | 0 | 0 | 1.7 | 29.0 | 54.8 | 107 |
| queue | 1.5 | 2.7 | 1.5 | 2.1 | 1.6 | 1.9 |
| commit | 4.4 | 11.7 | 4.5 | 6.2 | 4.1 | 4.7 |
| load, open and offer | 1.0 | 2.9 | 1.7 | 3.8 | 7.1 | 11.8 |
| all | 20.5 | 46.6 | 26.1 | 75.6 | 140 | 260 |

- **Small seals** are half network. What takes their p99 past 50 is the few seals of 200 rows that go by the store. We take those for the collections with vectors, whose 200 rows are too large for the log.
- **The slowest batch** was one bulk seal of the 240,125, and the next took 635 ms. Its last attempt took 132 ms. The run's only refused writes were six with `no_room`, which fits the rest, though the trace does not tie them to it. An earlier run of five minutes at 89%, at the code of half an hour before, had none over 457 ms.
- **The slowest search** took 2.2 s, in the four seconds after a hot spot moved.
- **Nodes' cores** are 34 for network threads, 6.6 for the search pools, 2.9 for the link threads and 2.7 for the compilers. [A search's profile is flat](collectors.md#what-is-left-of-a-searchs-cost).

## Faults at the peak

These came in one run of 380 s. No answer was wrong, all 154,383 batches were served, and at the end every node was safe to stop and everything settled.

| second | fault | slowest save | searches unanswered |
| --- | --- | --- | --- |
| 5 | the leader is killed | 2.2 s | 0 |
| 20 | a machine with 12 nodes loses power | 1.1 s | 0 |
| 55 to 75 | a zone's 108 nodes are cut off | 2.8 s, and 4.5 s just after it healed | 0 |
| 95 to 320 | every node restarts | 2.9 s | **70,327 of 16.6 million** |

The saves of 1 and 2.8 s fit one and two hedges of the client, past nodes that do not answer. We kept no trace of the one of 4.5 s. In an earlier run at 93%, the slow saves after healing were bulk seals that had been retried while writes were refused for room.

**The restart missed the guards on searches.** It took two or three machines of one zone at a time, and waited until their nodes were safe to stop and the last ones were ready. Twelve JVMs then started together on eight busy cores, and needed 14 to 35 s to be ready. Nearly all the losses came in two spells, of 20 and 30 s. Each began as the next zone's first machines stopped, which left just-restarted nodes with the only copies of some collections, and the first timeouts name such nodes. So we take it that they had the data but no compiled code. The generators shed 56,000 of those searches unsent. In the worse spell one collection's seals took up to 41 s to be seen at every entry, though their traces end within half a second. `safe_to_stop` does not know whether a node is warm. A pause between zones was not tried, nor whether [compiling sooner](collectors.md#the-compilers-and-huge-pages) made this worse.

## Small writes a second

Under the full search load, with no bulk seals, 15 s of warm-up on the warm cluster and 60 s timed. 2,400 ran last.

| offered | saved | freshness | slowest | mean ms in queue; commit | planner's thread | searches' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 800 | all | 18.4 / 47.9 | 188 | 2.7; 5.0 | 67% | 9.0 |
| 1,600 | all | 25.6 / 72.2 | 274 | 7.5; 8.8 | 80% | 11.1 |
| 2,400 | all | 51.5 / 161 | 338 | 21; 18 | 91% | 20.0 |
| 3,200 | all | 92.2 / 313 | 1,835 | 37; 39 | 87% | 20.6 |
| 6,400 | 5,640 a second | 643 / never | 50 s | 345; 278 | 88% | 196 |

The bottleneck is the planner's thread, whose longer turns show in both stages. Up to 3,200 every guard passed. At 6,400 the cell did not collapse: the generators shed 12% of the batches, some of the rest were saved only after the minute had ended, and 736 attempts a second got `no_room`. The checker left 471,657 answers unjudged there, and found none wrong among 3.9 million.

## 1,000 nodes in one cell

`tiny --scale 1` with `tiny.json`, on 35 other machines, for five minutes after the warm-up. It held 4,000 seals a second over 12,000 collections, and passed every guard, with freshness of 43.8 / 332 and 1.3 s at most. At 3,000 a second, for two minutes, it was 28.2 / 211.

The planner's thread was 88% busy, and the slowest 5% of seals spent 143 ms in its queue and 104 in commit. Its largest parts were the barrier and the ledger at 15%, saving at 12%, reports at 10% and commands at 8%. No method had over 3% by itself.

## Power loss everywhere

Three machines each ran a coordinator, a worker, two nodes and a third of a stand-in that syncs. Eight writers sent batches of 10,000 rows and sixteen sent small ones, from a fourth machine. All three lost power at once, dropping unsynced writes, and then again. The second time the nodes' disks were also emptied.

All 96 acknowledged bulk batches and 2,043 small ones were whole afterwards. Of the 48 in flight, 8 were whole and 40 absent. As a control, with `store_syncs` false the store lost its files, and the collections refused searches as `blocked`.

## The soak

These machines fit only a quarter of box size: `bench soak --scale 0.02`, seed 216105956739984, at 93% memory. None of 1.6 million answers was wrong, and freshness was 8.4 / 56.6. **One guard of 26 failed**: four nodes' live heaps together were 69.6, 72.9, 86.1 and 90.3 MiB by quarter, and the last may be 1.2 times the second. Segments grew too, at 565, 725, 809 and 799, which may explain some of it but not the last step. We took no histogram, so a slow leak is not ruled out. The same soak passed every guard before the planner was rewritten and pins went to disk.
