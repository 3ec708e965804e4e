# Running 0.4.0 at full size

The final runs are of `665a7c79`, one of each. Three earlier sets follow them: [a trial](#the-trial) of `7c69e482`, [the runs of `c5034a12`](#the-runs-of-c5034a12), and [the earlier run](#the-earlier-run), of `0b3f5acf`. Times are p50 / p99 in ms.

The machines were virtual, with 8 AMD EPYC cores and 32 GB, and each set had other ones. Their traffic went through tunnels that use their own cores, and their speeds differ. Other tenants took about 2% of the nodes' machines, and **up to 1.9 cores of the coordinator that led after the failover**. The store was [the stand-in](many-machines-launcher.md), in memory and made slow, so no figure is a real store's. Each of 39 machines ran:

```sh
T="--topology examples/topologies/tidewell.json --machine NAME"
B="bench tidewell --scale 1 --seed 74562665677271 --set searches.scanned_share=0.002 $T"
tidemark up $T &
tidemark $B --warmup 150 --seconds 600
tidemark $B --warmup 15 --seconds 390 &    # with faults, and from its second 85:
verify/bench/restart-in-turn examples/topologies/tidewell.json NAME data 5
tidemark $B --warmup 15 --seconds 60 --set seals.rate=RATE --set seals.bulk_share=0
```

We added hosts' names to the topology, and set `memory_bytes` to 216,110,000, which is 1.065 times what `bench plan` gives for this seed. One answer in 500 was compared with a full scan, and every hit was checked.

| | aim | 0.3.0 | `0b3f5acf` | `c5034a12` | trial | final | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all seals, p99 | 150 | 341 | 104 | 175 | 116 | 107 | met |
| seals of up to 5 rows | 20 / 50 | about 43 at p50 | 18.4 / 48.9 | 24.6 / 129 | 23.2 / 60.9 | 20.6 / 54.5 | **missed** |
| seals of 200 rows | 20 / 50 | | 22.0 / 92.7 | 28.8 / 150 | 27.4 / 69.6 | 24.2 / 62.0 | **missed** |
| seals of 10,000 rows | 180 / 400 | 363 / 728 | 131 / 272 | 163 / 463 | 162 / 276 | 147 / 283 | met |
| the slowest batch | 1 s | over a minute | 1.5 s | 1.6 s | 0.40 s | 0.47 s | met |
| small writes a second, with p99 within 100 | 3,200 | under 400 | 1,600 | 1,600 | under 3,200 | under 1,600 | **missed** |
| cores in use on nodes | 35 | 57 | 48 | 60 | 47 | 49 | **missed** |
| the slowest save when the leader is killed | 3 s | 11 s | 2.2 s | 2.5 s | 4.0 s | 4.1 s | **missed** |
| the slowest save after a zone's cut heals | 5 s | 28 s | 4.5 s | 6.1 s | 3.5 s | 3.9 s | met |
| searches unanswered while every node restarts | 0.01% | | 0.42% | 0.025% | 0.05% | 0.89% | **missed** |
| 1,000 nodes at 4,000 seals a second, p99 | 150 | collapsed | 332 | 1,049 | | 281, shortened | **missed** |

Five minutes at 89% memory with moving heat was not run.

## Ten minutes at the peak

300 nodes held 1,200 collections at 84 to 87% of their memory, and served 43,733 searches and 400 seals a second. All nine guards passed: of 31 million answers none was wrong, and no search went unanswered. Searches took 3.1 / 17.7, and 291 at most. Nodes used 48.7 cores, workers 4.6 and coordinators 3.1, which is 776 searches per CPU-second. The planner's thread was 38% busy.

Freshness was 21.1 / 107, and 148 at p99.5, with 1.03% bulk seals drawn. The worst collection's p99 was 471. No write was refused or sent twice, and no collection had over 10 entries.

| mean ms by stage | up to 5 rows | their slowest 5% | 200 rows | their slowest 5% | 10,000 rows | their slowest 5% |
| --- | --- | --- | --- | --- | --- | --- |
| client and probe | 2.3 | 8.7 | 2.7 | 9.4 | 2.3 | 8.6 |
| receive | 0.1 | 0.1 | 0.3 | 0.8 | 24.8 | 50.5 |
| network | 11.2 | 16.7 | 12.3 | 18.7 | 17.7 | 31.7 |
| wait and rules | 0.1 | 0.2 | 0.2 | 0.2 | 14.0 | 20.2 |
| parse and build | 0.4 | 0.4 | 1.7 | 2.3 | 24.4 | 32.2 |
| upload | 0 | 0 | 0 | 0 | 59.4 | 111 |
| queue | 1.7 | 2.6 | 1.7 | 2.5 | 1.8 | 2.1 |
| commit | 6.0 | 16.1 | 6.3 | 18.1 | 5.7 | 7.9 |
| behind, room, load, open and offer | 1.1 | 3.5 | 1.8 | 5.2 | 7.3 | 10.5 |
| all | 22.8 | 48.5 | 26.9 | 57.3 | 157 | 275 |

- **Small seals** are half network and a quarter commit. Their tail is in those two and the probe. Building, queueing, loading and opening are under a fifth of their time.
- **The three slowest batches** were bulk seals whose bodies took about 300 ms over one hop. We don't know why. The body that once took 1,357 ms did not recur, and nothing was changed for it.
- **Nodes' cores** are 34 for network threads, 6.7 for the search pools, 2.8 for the link threads and 2.5 for the compilers. In the trial's profiles, 42 to 50% of the network threads' time was the engine, which runs light searches there.

## Faults at the peak

These came in one run of 390 s. None of 17.7 million answers was wrong, all 159,692 batches were served, and everything settled afterwards. The last machine was ready in second 318. We did not record when the last copy was back in sync. **Two guards failed**, both on searches during the restart.

| second | fault | slowest save | slowest freshness | searches unanswered |
| --- | --- | --- | --- | --- |
| 5 | the leader is killed | **4.1 s** | 4.6 s | 0 |
| 25 | a machine with 12 nodes loses power, and starts again | under 1.2 s | under 2 s | 0 |
| 62 to 82 | a zone's 108 nodes are cut off | 5.2 s, and 3.9 s as it healed | 5.2 s | 0 |
| 85 to 318 | every node restarts, three to five machines at a time | 3.0 s, still from the cut | 7.1 s | **152,517 of 17.1 million** |

- **The leader.** The next one's planner started about a second after the kill. The slowest saves that were traced then waited 2.3 to 2.9 s for rules and a commit. None of them was refused, so [sparing a take-over the backlog rule](failure-at-peak.md#after-the-leader-is-killed) removed the trial's cause and gained nothing. The new leader was on the machine with stolen time.
- **The cut.** The save of 5.2 s was a bulk seal that tried two nodes of the silent zone in turn, for 2.6 s each. Those of 3 to 3.9 s at the healing waited on one worker in that zone, which `up` had started again, cold, on the machine that lost power.
- **The restart shed 0.89% of searches**, all in seconds 115 to 150, and searches' p99 was 1,712. Whenever a generator shed one, nearly all of its 4,000 under way were of one hot collection, and once of another. Each had two entries, and then one when the first machines stopped. The machine with the first one's last entry was 90% busy, and that collection got a third entry only in second 161. `safe_to_stop` asks whether the other copy is in sync and warm, and not whether it can carry the load. [Heat now gives a large collection fewer copies](heat-and-freshness.md), which mended the peak's tail, and probably made this worse. It is not mended.
- **Freshness during the restart** no longer [waits for nodes that are not ready](warming-up.md#ready-and-an-entry). The 7.1 s were that same collection's, at an entry that had just become ready and answered no probe for six seconds.

## Small writes a second

Under the full search load, with no bulk seals, 15 s of warm-up and 60 s timed, straight after the faults. **They are much worse than any earlier run's.**

| offered | saved, of each second's | freshness | slowest save | mean ms in network; queue; commit | searches shed | memory |
| --- | --- | --- | --- | --- | --- | --- |
| 1,600 | all | 119 / 954 | 2.1 s | 46; 12; 121 | none, p99 37.9 | 88% |
| 3,200 | 3,084 | 754 / never | 38 s | 121; 52; 797 | 1.3% | 88% |
| 6,400 | 5,428 | 1,188 / never | 62 s | 188; 114; 840 | 4.9% | 90% |
| 12,800 | 6,334 | never | 75 s | 158; 320; 606 | 3.1% | 91% |

The time is in the commit. The killed coordinator was still down, as in the runs of `c5034a12`. But the leader's machine lost 1.1 to 1.9 of its cores to other tenants in the first step, and 0.4 to 1.3 in the next two, where the leader of the ten minutes had lost 0.3. Its planner's thread ran for 60% of the time at 1,600, and 80% at 6,400.

So the machine is the likeliest cause, and **we did not show it**: the steps were not repeated on another. Two changes also came after the trial, which had 94.7 / 289 at 3,200. They are `14c974f0`, which keeps background steps out of seals' turns, and `38aab2ab`, which paces the spare follower.

A smaller cell showed no such loss. It had three coordinators and 42 nodes on nine machines, and took 3,600 seals a second into 4,000 collections, for 60 s after 80 s of warm-up. Freshness was 26.9 / 104 at `665a7c79`, and then 58.6 / 163 at `c5034a12`, with 10.5 and 22.7 ms in the commit. That is one run each, with few searches and no coordinator down. The first failed its last guard on a refused connection, probably because our script stopped the nodes as soon as their own part had ended.

Writes still do not collapse: the most were saved at the highest rate, though that counts those saved after the minute had ended. Refusals were mostly `backlog` at 3,200, and `no_room` from 6,400. The searches that were shed waited behind the hottest collection, which had nearly all of its generator's 4,000 under way. It takes 13% of the writes, and each of its entries answers a probe for every one. No answer was wrong, but the checker left 68,913 unjudged at 3,200 and 107,206 at 12,800, which fails its guard.

On 30 nodes we tried bounding the benchmark's probes to 128 at an entry. Searches did no better in one pair of runs, so the benchmark is unchanged.

## 1,000 nodes in one cell

`tiny --scale 1` with `tiny.json`, seed 49435662282037, on 35 of the machines, without the one that had lost time. **The run was shortened** for lack of time, to 110 s after 100 s of warm-up, so it does not show five minutes. It held 4,000 seals a second over 12,000 collections, and passed every guard. **Freshness was 76.3 / 281**, and 1.2 s at most, in the first second. Searches took 3.1 / 14.0. No write was refused, and 14 batches were made late.

Small seals spent a mean of 32 ms in the network, 30 in the planner's queue and 35 in commit. Their slowest 5% spent 51, 97 and 95. The planner's thread was 87% busy, and is still the bottleneck.

## The soak

`bench soak --scale 0.02`, seed 138719285138000, at 93% memory on a machine of its own. That is a quarter of box size. **All 26 guards passed.** None of 1.6 million answers was wrong, and freshness was 8.6 / 59.6. One bulk batch took 4.1 s, because a node lacked 0.5 MB for it and refused it with `no_room`. By quarter, the nodes' live heaps were 70.0, 72.8, 73.8 and 73.6 MiB, and the coordinators' 178, 182, 190 and 200. The latter is within its guard, but has not levelled off.

## Power loss on every machine

Three machines each ran a coordinator, a worker, two nodes and a third of a stand-in that syncs. Eight writers sent batches of 10,000 rows and sixteen sent small ones, from a fourth machine, by a script that is not in the repository. All three lost power at once, dropping unsynced writes, and then again. The second time the nodes' disks were also emptied.

All 1,233 acknowledged bulk batches and 9,681 small ones had all their rows afterwards. Of the 48 in flight, 11 were whole and 37 absent. [The control](#power-loss-everywhere), with a store that does not sync, was not repeated.

## The trial

This was `7c69e482`, with the seed that had given `c5034a12` its tail. The peak was timed for only 210 s, at 85% memory, and passed every guard. No collection had over 8 entries, where there had been dozens. Searches took 3.4 / 29.3, and the two busiest nodes reached 3.3 and 3.4 of their four cores.

- **At 3,200 writes a second**, for 45 s with a profiler on the leader for 20 of them, freshness was 94.7 / 289 and every guard passed. The planner's thread and the adviser's were each 77% busy. Means were 34 ms in the network, 30 in the queue and 52 in commit.
- **When the leader was killed**, the hottest collection was refused for a `backlog`, and its slowest save took 4.0 s.
- **The restart's** slowest freshness was 3.8 s, and a cold entry after the power loss took 7.4 s. The restart shed 7,014 searches in five seconds, behind a collection that had just become the hottest.
- **At 6,400 a second**, 3.8% of searches were shed, behind the hottest collection.

## The runs of `c5034a12`

These had seed 14794414902759 and `memory_bytes` of 216,927,000, and the same commands. Other tenants took up to 5% of the machines' time. What they call not mended or not traced is as it stood then.

### Their ten minutes

300 nodes held 1,200 collections at 84 to 87% of their memory, and served 43,752 searches and 400 seals a second. All nine guards passed: of 32 million answers none was wrong, and no search went unanswered. Searches took 3.7 / 35.8, and 811 at most. Nodes used 60.5 cores, workers 5.8 and coordinators 3.5, which is 627 searches per CPU-second. The planner's thread was 42% busy, and its courier 19%.

Freshness was 25.1 / 175, and 233 at p99.5, with 1.00% bulk seals drawn. The worst collection's p99 was 958.

| mean ms by stage | up to 5 rows | their slowest 5% | 200 rows | their slowest 5% | 10,000 rows | their slowest 5% |
| --- | --- | --- | --- | --- | --- | --- |
| p50 / p99 | 24.6 / 129 | | 28.8 / 150 | | 163 / 463 | |
| client and probe | 5.2 | 40.0 | 6.3 | 55.6 | 5.0 | 44.3 |
| receive | 0.1 | 0.1 | 0.5 | 2.2 | 31.7 | 117 |
| network | 14.7 | 37.9 | 16.3 | 41.4 | 20.6 | 37.7 |
| wait and rules | 0.1 | 0.2 | 0.3 | 0.3 | 16.4 | 22.6 |
| parse and build | 0.4 | 0.5 | 1.9 | 2.2 | 28.9 | 40.3 |
| upload | 0 | 0 | 0 | 0 | 58.0 | 90.2 |
| queue | 2.6 | 4.4 | 2.7 | 3.4 | 2.8 | 3.6 |
| commit | 6.1 | 15.3 | 6.3 | 12.7 | 5.3 | 6.9 |
| behind, room, load, open and offer | 2.3 | 18.9 | 2.9 | 19.4 | 9.7 | 32.5 |
| all | 31.4 | 117 | 37.2 | 137 | 179 | 395 |

- **The tail of small seals** is in the probe, the network and the offer, which are the stages that wait for the slowest entry. The planner's queue is not in it.
- **The slowest batch** was a bulk seal whose body took 1,357 ms to reach its node. Its other stages took 110. We don't know why that one connection stalled.
- **The next slowest** were small seals of the hottest collection, at 1.2 s. They were saved in 20 ms, and one entry then took 370 ms over the offer and about 800 over the probe.
- **Nodes' cores** are 44 for network threads, 6.7 for the search pools, 3.7 for the link threads and 2.8 for the compilers.

#### Why it is worse than the earlier run

The code, the seed and the machines all differ, and we could not afford to run both commits at full size. There are two pieces of evidence, and they do not settle it.

**Hot collections had very many entries.** Each batch is probed once at each entry, so a generator usually sends two probes a batch. From about second 35 on, whichever generator had the hottest collection sent 6 to 26, so that collection must have had some dozens of entries. We did not record them. Its seals are 13% of all, and each waits for the slowest entry. The probes are searches too, so more entries mean more heat. The steps of 800 and 1,600 writes a second, below, last only for the seed's first 75 s. They had 2.3 and 2.4 probes a batch where these ten minutes had 4.6, and on the same machines they took 50 cores with a search p99 of 12 and 13.

**At 36 nodes the two commits are level.** They ran in turn on five of these machines, with seed 7, 120 s of warm-up and 75 s timed. Nothing there is hot enough to get many copies, and the planner is far from busy.

| one run each | all seals | up to 5 rows | searches | nodes' cores |
| --- | --- | --- | --- | --- |
| `0b3f5acf` | 15.4 / 138 | 15.0 / 57.9 | 3.6 / 10.7 | 7.23 |
| `c5034a12` | 15.2 / 128 | 14.6 / 64.0 | 3.5 / 10.4 | 7.28 |

So look first at how many entries [heat](heat-and-freshness.md) gives a collection.

### Their faults

These came in one run of 390 s. None of 18 million answers was wrong, and all 160,863 batches were served. No copy was missing from second 332, with the load still on, and everything settled afterwards.

| second | fault | slowest save | slowest freshness | searches unanswered |
| --- | --- | --- | --- | --- |
| 5 | the leader is killed | 2.5 s | 2.9 s | 0 |
| 16 | a machine with 12 nodes loses power, and starts again | 1.0 s | 2.7 s | 0 |
| 53 to 73 | a zone's 108 nodes are cut off | 2.8 s, and 6.1 s as it healed | 6.1 s | 0 |
| 85 to 347 | every node restarts, three to five machines at a time | 2.8 s | **33 s** | **4,185 of 17.1 million** |

- **The leader.** The slowest save waited 2.3 s at its worker for a commit. Nodes refused 160 attempts as `unavailable` and one as `backlog`, so no hot collection was shut out afterwards. That did happen on 36 nodes, with a collection three times as hot and the coordinators short of CPU: its seals took 1 to 3 s to be served, the planner pushed back, and the slowest save took 8.2 s. It is not mended.
- **The cut.** Saves of 1 and 2.8 s fit one and two hedges of the client. The one of 6.1 s was a bulk seal that spent 2.5 s on its way to a worker and 2.5 s in its upload. That worker is a `load_workers` one, which `up` had started again on the machine that lost power, so it was cold, shared its cores with 12 cold nodes, and was in the zone that was cut off. Two of 4.5 s spent 4.3 s on a first worker that did not answer, and their traces do not name it. One of 4.8 s was in the client's attempts: its last took 176 ms.
- **The restart** now [waits for warm nodes](warming-up.md), which took 14 to 34 s before each zone. No search timed out or was refused, where 14,000 did in the earlier run. But in seconds 227 and 228 the generators shed 4,185 unsent, while one of them ran 553 ms late. That and a search p99 of 70.7 **missed two guards**.
- **Freshness during the restart** had a p99 of 14 s over the whole run, from three spells of whichever collection was hottest. Those seals were saved within 200 ms, and their traces end within 2.4 s. The last entry to answer was each time on a machine that had just restarted and took 35 to 40 s to be ready, where most took 20, and each spell ended within seconds of that. So a node seems to be listed as an entry before it is ready. The waiting probes piled up meanwhile, and the shedding came at the end of the longest spell. This is not mended.

### Their small writes

Under the full search load, with no bulk seals, 15 s of warm-up and 60 s timed. They ran in this order, from a minute after the restart.

| offered | saved | freshness | slowest | mean ms in network; queue; commit | planner; courier | searches' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 800 | all | 22.7 / 54.0 | 260 | 11; 2.5; 7.5 | 51%; 23% | 12.2 |
| 1,600 | all | 28.2 / 78.3 | 141 | 13; 5.1; 12 | 61%; 22% | 13.3 |
| 3,200 | all | 63.7 / 190 | 338 | 24; 20; 29 | 80%; 16% | 28.7 |
| 6,400 | 6,317 a second | 328 / never | a save of 1.2 s | 73; 138; 144 | 87% | 12% shed |
| 12,800 | 6,815 a second | 14,221 / never | a save of 68 s | 135; 424; 489 | 83% | 9% shed |

Up to 3,200 every guard passed. The bottleneck is still the planner's thread, whose turns show in the queue and the commit.

Writes do not collapse: at twice the rate that the cell can hold, it saved as many as at any step. That is counted from the generators' logs, between seconds 5 and 55. They shed 1.5% and 45% of the batches, and nodes refused about 190,000 attempts in the last step, mostly `no_room`. **Searches did suffer** in both steps: the generators shed those that found 4,000 under way. We did not trace what those waited for. The checker left 147,638 and 464,845 answers unjudged there, which fails its guard, and found none wrong among 7.6 million.

### Their 1,000 nodes

`tiny --scale 1` with `tiny.json`, seed 183217836386153, on 35 of the machines, for five minutes after 150 s of warm-up. It held 4,000 seals a second over 12,000 collections, and passed every guard. **Freshness was 132 / 1,049**, and 12.9 s at most. The worst collection's p99 was 6.6 s. Searches took 3.1 / 13.6.

| mean ms | client and probe | network | queue | commit | the rest | all |
| --- | --- | --- | --- | --- | --- | --- |
| seals of up to 5 rows | 5.5 | 38 | 83 | 49 | 8 | 184 |
| their slowest 5% | 420 | 53 | 208 | 162 | 30 | 873 |

The planner's thread was 90% busy, and is the bottleneck. That close to its limit, a slightly slower machine or a slightly dearer seal would explain three times the earlier run's times, and we cannot say which it was.

The seals of over 3 s have traces of under 1 s, so their time went before their last attempt. A generator cannot make a batch while unsaved ones hold every row of its collection, and these have only some hundreds. 55,397 batches were made late, nearly all by the three generators that had the slowest collections. We did not count refusals here, so retries are not ruled out.

### Their soak

`bench soak --scale 0.02`, seed 14859905594280, at 91% memory on a machine of its own. That is a quarter of box size: it takes over half of one such machine, and a drill cannot be spread over several. **All 26 guards passed.** None of 1.6 million answers was wrong, and freshness was 12.5 / 75.3. Four nodes' live heaps together were 73.1, 76.6, 80.9 and 81.8 MiB by quarter.

The earlier run [failed that guard](#its-soak). We ran its seed again, and dumped two nodes' heaps:

| MB in the two | after 9 minutes | 15 | 28 |
| --- | --- | --- | --- |
| small objects that were sent ahead, and that no load took | 0.7 | 2.0 | 3.5 |
| small objects that are loaded, and charged to the budget | 8.3 | 9.7 | 9.6 to 11.1 |

Nothing else grew by over 0.2 MB. The first kind stayed until 2 MB of later ones pushed it out, and now goes after 10 s like a large delivery. That seed then gave 70.8, 73.3, 75.7 and 76.9 MiB at `675753e7`, which had other changes too.

### Their simulator runs

Beside these runs, five machines ran 100,620 seeds of `tidemark simulate`. **33 failed.**

| kind | seeds | failed |
| --- | --- | --- |
| plain | 0 to 66,299 | 7 refused a write for a minute (`LOCKED_OUT`): 6249, 17399, 17449, 18899, 46549, 54349 and 59999 |
| `--loaded` | 100,000 to 104,289 | 24 did the same, the first being 100000. In 100940 a node closed a slice that an entry still routed to (`BARRIER`). |
| `--patches` | 0 to 9,749 | 1596 did not serve a seal within two minutes |
| `--drafts`; `--calls`; `--packed` | 0 to 9,749; 0 to 7,799; 100,000 to 102,729 | none |

The refusals and the `BARRIER` came from the last change before these runs, which trusted a follower only by a slice that it held. `0043ea1e` trusts its reports from the first command after its copies changed. There, 4,304 loaded, 9,760 patches, 9,760 drafts, 7,808 calls and 2,394 packed seeds had no failure. The results of the plain seeds were lost with their machines, though the seven above pass with that change. Seed 1596 passes now, but its cause was not mended: a merged backlog lacked room on one node, and no shard moved.

## The earlier run

This was `0b3f5acf` with seed 7, on other machines of the same kind, with a round trip of 2.0 / 7 to 10. Its figures stand beside the final ones in the first table. The profile of 0.3.0 there had four machines for generators where these runs had eight, and did not touch its servers' heaps beforehand.

### Its ten minutes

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

### Its faults

These came in one run of 380 s. No answer was wrong, all 154,383 batches were served, and at the end every node was safe to stop and everything settled.

| second | fault | slowest save | searches unanswered |
| --- | --- | --- | --- |
| 5 | the leader is killed | 2.2 s | 0 |
| 20 | a machine with 12 nodes loses power | 1.1 s | 0 |
| 55 to 75 | a zone's 108 nodes are cut off | 2.8 s, and 4.5 s just after it healed | 0 |
| 95 to 320 | every node restarts | 2.9 s | **70,327 of 16.6 million** |

The saves of 1 and 2.8 s fit one and two hedges of the client, past nodes that do not answer. We kept no trace of the one of 4.5 s. In an earlier run at 93%, the slow saves after healing were bulk seals that had been retried while writes were refused for room.

**The restart missed the guards on searches.** It took two or three machines of one zone at a time, and waited until their nodes were safe to stop and the last ones were ready. Twelve JVMs then started together on eight busy cores, and needed 14 to 35 s to be ready. Nearly all the losses came in two spells, of 20 and 30 s. Each began as the next zone's first machines stopped, which left just-restarted nodes with the only copies of some collections, and the first timeouts name such nodes. So we take it that they had the data but no compiled code. The generators shed 56,000 of those searches unsent. In the worse spell one collection's seals took up to 41 s to be seen at every entry, though their traces end within half a second. `safe_to_stop` did not yet know whether a node is warm. A pause between zones was not tried, nor whether [compiling sooner](collectors.md#the-compilers-and-huge-pages) made this worse.

### Its small writes

Under the full search load, with no bulk seals, 15 s of warm-up on the warm cluster and 60 s timed. 2,400 ran last.

| offered | saved | freshness | slowest | mean ms in queue; commit | planner's thread | searches' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 800 | all | 18.4 / 47.9 | 188 | 2.7; 5.0 | 67% | 9.0 |
| 1,600 | all | 25.6 / 72.2 | 274 | 7.5; 8.8 | 80% | 11.1 |
| 2,400 | all | 51.5 / 161 | 338 | 21; 18 | 91% | 20.0 |
| 3,200 | all | 92.2 / 313 | 1,835 | 37; 39 | 87% | 20.6 |
| 6,400 | 5,640 a second | 643 / never | 50 s | 345; 278 | 88% | 196 |

The bottleneck is the planner's thread, whose longer turns show in both stages. Up to 3,200 every guard passed. At 6,400 the cell did not collapse: the generators shed 12% of the batches, some of the rest were saved only after the minute had ended, and 736 attempts a second got `no_room`. The checker left 471,657 answers unjudged there, and found none wrong among 3.9 million.

### Its 1,000 nodes

`tiny --scale 1` with `tiny.json`, on 35 other machines, for five minutes after the warm-up. It held 4,000 seals a second over 12,000 collections, and passed every guard, with freshness of 43.8 / 332 and 1.3 s at most. At 3,000 a second, for two minutes, it was 28.2 / 211.

The planner's thread was 88% busy, and the slowest 5% of seals spent 143 ms in its queue and 104 in commit. Its largest parts were the barrier and the ledger at 15%, saving at 12%, reports at 10% and commands at 8%. No method had over 3% by itself.

### Power loss everywhere

Three machines each ran a coordinator, a worker, two nodes and a third of a stand-in that syncs. Eight writers sent batches of 10,000 rows and sixteen sent small ones, from a fourth machine. All three lost power at once, dropping unsynced writes, and then again. The second time the nodes' disks were also emptied.

All 96 acknowledged bulk batches and 2,043 small ones were whole afterwards. Of the 48 in flight, 8 were whole and 40 absent. As a control, with `store_syncs` false the store lost its files, and the collections refused searches as `blocked`.

### Its soak

These machines fit only a quarter of box size: `bench soak --scale 0.02`, seed 216105956739984, at 93% memory. None of 1.6 million answers was wrong, and freshness was 8.4 / 56.6. **One guard of 26 failed**: four nodes' live heaps together were 69.6, 72.9, 86.1 and 90.3 MiB by quarter, and the last may be 1.2 times the second. Segments grew too, at 565, 725, 809 and 799, which may explain some of it but not the last step. We took no histogram, so a slow leak is not ruled out. The same soak passed every guard before the planner was rewritten and pins went to disk.

## Box size and the planner, beside the earlier run

### Box size

24 nodes ran on one virtual machine of 32 AMD EPYC cores, whose host had other tenants. 0.3.0 (`aac657e6`) and 0.4.0 took turns, three times each, with one seed for each pair. **The warm-up was shortened** from 150 s to 90.

```sh
./tidemark bench --scale 0.08 --seed SEED --warmup 90 --seconds 60    # and with --load 8
```

At box load, 0.4.0 was the **earlier commit** `92c89a2d`. Memory was 85 to 89% full, and every run passed every guard. The host took most CPU from the first run of 0.3.0, which flatters that pair.

| seeds 70105101 to 70105103 | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| freshness of all seals, p50 | 16.1, 16.1, 13.1 | 10.2, 10.2, 9.7 | no worse: met |
| p99 | 92.2, 92.7, 65.0 | 54.5, 62.2, 45.6 | no worse: met |
| maximum | 152, 408, 175 | 105, 137, 108 | |
| of seals of up to five rows, p50 | 15.7, 15.6, 12.6 | 9.8, 9.8, 9.3 | 7: **missed** |
| their p99 | 78.3, 75.3, 46.8 | 39.7, 36.6, 30.6 | 15: **missed** |
| search p99 | 17.7, 14.2, 8.2 | 10.2, 13.4, 9.2 | 50: met |
| searches per CPU-second, all processes | 437, 377, 497 | 474, 438, 519 | |

The ranges of the last two rows overlap, so they show no gain.

**At eight times the load, all six runs failed both search guards**: 99.99% answered, and p99 within 50 ms. So these are figures of overload. No answer was wrong, and every batch was served. Memory was 93 to 95% full, and 27 to 28 cores were busy, about 7 of them with the generator. Why searches went unanswered was not traced. 0.3.0 also did worse here than its earlier 871 to 901 searches per CPU-second, so compare only within the table.

| seeds 70105201 to 70105203 | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| searches unanswered | 48%, 45%, 43% | 24%, 14%, 22% | 0.01%: **missed** |
| freshness p99 of seals of up to five rows | 2,408, 2,343, 3,736 | 293, 195, 270 | 25: **missed** |
| the slowest batch | 52, 57, 61 s | 524, 938, 561 ms | 1 s: met |
| searches per CPU-second | 654, 678, 718 | 995, 1,166, 1,073 | 1,300: **missed** |

### The planner's thread

These are three runs of `bench planner --warmup 30 --seconds 22 --seed 1` on 32 idle cores. They are **short, and of the earlier commit** `579b68c4`. [The journal](what-a-step-costs.md) says where the time goes.

| | measured | target |
| --- | --- | --- |
| CPU for a small seal | 453 to 519 µs | 100 µs: **missed** |
| a turn, p99 | 0.7 to 0.8 ms | 1 ms: met |
| the longest turn | 12.6 to 16.4 ms | 10 ms: **missed** |
| a seal's wait for the thread, p99 | 1.7 to 2.3 ms | 2 ms: **missed** in the worst run |

With 1,000 nodes, one run on a shared machine at 400 seals a second **missed** too: 956 µs a seal, and turns of 1.6 ms at p99 and 22.9 ms at most. At 4,000 a second the thread was saturated, and 9% of seals were refused.

