# Headroom for writers, and a script for each rule

## The problem

At full size and 85% memory, six writes in ten minutes got `no_room`. With room in the cell, none should. Nodes that restarted on budgets filled to 85% once refused 261 of 360 small writes, for good. And several rules of memory and placement were held only by simulator seeds that passed without them.

## Why writes were refused

We printed the node's ledger at each refusal in `bench planner`, and traced the simulator's failures.

| kind | found by | rule |
| --- | --- | --- |
| A hot collection's fresh segments took a node from about 91% to its line. Shards moved only after a refusal, since balance never pays for a split copy there. | `bench planner` with 100 nodes, on a starved machine | A node past 94% sheds shards to nodes that stay below that. |
| A copy for heat that had been dropped was a moving copy for a moment, and so counted as kept. | all 8 refusals of one run with 300 nodes | It leaves at once. |
| A split into 64 small segments grew the data until it stood at the line. | the restart on smaller budgets | A split that grows stops at 94%, unless writes are being refused. |
| A refused write that was saved under a new key weighed twice for 5 s. | `HeatTest` | A saved write ends the demand of any that is no larger. |
| A move never ended, because one of its copies was on a slow node and always a version behind. | three seeds of `--loaded` | A copy that has its bytes and keeps up counts as ready. |
| Extra shards beside ones that were asked for made the cell look too full for any move. | one seed of `--loaded` | They count as room. |

Afterwards `bench planner --fill 0.8 --rate 2400` had no `no_room` in 144,000 seals, with the cell 89% full. It refused 572 for other reasons. **The six refusals at full size were not traced,** so that they were of these kinds is a guess. The rules were not measured one by one.

The headroom is one step, not two. Moves that can wait already left that step alone, so it needed no new number, and two would keep shards moving in a cell at 89%. A draft that lacks room starts no moves: it follows its collection, so the two could chase each other for ever.

## Other faults

- **The planner could spin for good.** Each pass admitted a copy for heat, and evicted it again for a change that still waited elsewhere. A change now evicts only once it has its room.
- A refused publish or rollback started no moves. A segment that was being built when a budget shrank was never split. A waiting seal hid the oldest replacement from those behind it. One node that could not load held up a hot collection's copies for 30 s. A model's review of the code found these four.
- Seals that lacked room were merged at once, into one that could never fit, where they would have passed in turn. That is now the last resort.
- **A worker of 1 GiB ran out of memory** on 200,000 rows that each fill one field of 128, and on text whose words are all different. A body now weighs the most of its length, its cells and its words, a seal builds a 256th of the heap at a time, and a sparse row is stored sparsely. The first two alone were not enough for the sparse rows. Writes of up to 128 KB are still counted by their length.

## Whatever is refused is demand

Four stuck states had one cause: placement saw only the segments of refused writes, and took estimates for bytes.

| state | cause | rule |
| --- | --- | --- |
| `simulate --patches --seed 1596` left a saved seal blocked, and no shard moved. | The room kept for waiting patches put all five nodes past their lines, though four had 10 MB free. | That room is kept from new rows only, and not from moves or deletes. |
| A patch was refused for good, beside a node with room. | Its demand was its own few bytes. | A demand includes the rows that patches give. |
| A rollback that could never fit shed shards at each retry. | It had a mechanism of its own, which never asked whether the cluster has the room. | It is a demand like any other, and that mechanism is gone. |
| A patch of the largest of many small rows was saved, and its node failed to open it for ever. Nothing made room, and deletes waited behind it. | The planner saw only a stalled load. | The node says how many bytes it tried to build. The seal then waits for those like any seal that lacks room: waste is compacted, shards move, and later deletes are merged with it. |

Such a patch is still acknowledged. Refusing it needs a bound on rows that the catalog does not know. Taking 8 KiB for each would refuse most patches on small nodes. Weighing all rows slowed compaction by a fifth, and does nothing for segments of 0.3.0.

## Taking each rule out

We removed or disarmed each of the three packages' 68 named constants, and some 40 other numbers and rules, and ran the scripted tests. About thirty had no test that failed, and got one. One rule was deleted, and the regression seeds went.

**Wrong guess: that a rule which no script misses can go.** A seal keeps its room while its lost indexes are replaced. A script on fake nodes showed no difference without that, so it was deleted, and ten seeds in 5,000 failed. On simulated nodes such a seal takes 15 s with the rule and 142 s without.

[A later round](reading-placement.md) took out the rules that have no number.

## The drills at 85% memory

`swap` and `storefront` could not even load, because their small segments take more bytes than the benchmark foretells. `churn` and `reshard` need room for a second copy of their one collection, and ran on nearly empty nodes. All four now add idle rows up to 85%.

Each figure is from one run on virtual machines of 8 cores, a quarter of what these workloads are meant for. Processors differ between them, and their traffic goes through tunnels.

| workload | commit | machines | memory | guards | |
| --- | --- | --- | --- | --- | --- |
| `roll --scale 0.02` | `003127fd` | 1 | 89% | all | Six times the free memory passed in 15 s. |
| `churn` | `00d8dc5a`, with idle rows | 1 | 91% | all | The slow load was served in 115 s. |
| `storefront --scale 0.01 --set data.large_every=6 --seconds 120` | `003127fd` | 1 | 89% | all | All 9,345 pinned pages were answered. The slowest batch took 3.2 s. |
| the same at `--scale 0.02`, every twelfth large, 180 s | `c6037850` | 3 | 90% | **search p99 80 ms** | All 26,316 pinned pages were answered. The slowest batch took 7 s. |
| `swap --warmup 150` | `4ba2a3e5` | 1 | 84% | **search p99 137 ms** | Seven cores were busy. 0.3.0 had 110 ms there, after 100 s of warm-up. |
| `reshard --warmup 75` | `003127fd` | 3 | 88% | **freshness p99 81, then 181 ms** | That is 2.2 times, and it may double. |

Worse runs came first. With everything on one machine, and an idle cluster left beside it by mistake, `storefront --scale 0.02` had a search p99 of 289 ms and 14 searches timed out, and `reshard` had 226 ms and 5.8 times its usual freshness. With the log on the store's disk, commits took up to 300 ms and `reshard` had 22 times. Its last run kept the workers' files in memory, to leave that disk to the log.

On three machines `storefront` had searches of 220 to 240 ms in calm seconds too, which fits TCP's wait for a lost packet. That was not confirmed. Its slow batches went to the collection that was being rewritten, and were retried. At least some got `backlog`, and we did not count `no_room`. `reshard` is slower in every second of the copying, and not only at the publish. [Copying one shard at a time](drafts-and-editions.md#one-job-at-a-time) did not cure it.

At `c5034a12`, on three shared cores, a stream of small batches made compaction write 2.8 bytes for each of theirs. A slow replacement of a whole collection took 1.1 times its slowest load, and all 300 pinned readers beside a compaction finished.

## The last runs

At `193b05c5`, one of 100,620 seeds failed. In seed 8065 a seal's lost index was not rebuilt for two minutes. Another collection waited for room, so the seal gave its own back at once. Its nodes then stopped reporting the loss, which never grew old enough to be mended. A seal now keeps its room for those 2 s. That leaves a case, which a review found with scripted nodes. The rebuild is queued at a tick, and any other pass after those 2 s still gives the room back first. With a report every 200 ms the index was rebuilt on time, with one every 50 ms it came 5 s late, and with one every 10 ms not in two minutes. The seal should keep its room until the rebuild has started. This was [mended later](bugs/MEM-5.md), in another way.

At `665a7c79` all 100,620 passed: 66,300 plain, 9,750 each with drafts and with patches, 7,800 with late calls, 4,290 loaded and 2,730 packed. On a virtual machine of 8 cores, compaction wrote 2.8 bytes for each of a stream of small batches, a slow replacement took 1.1 times its slowest load, and all 300 pinned readers finished.

The drills ran once each at that commit, with 150 s of warm-up. All but `churn` had 32 cores.

| drill | memory | result |
| --- | --- | --- |
| `storefront`, 180 s | 89% | **8 of 10 guards.** 5,965 of 833,361 searches went unanswered, and their p99 was 4.8 s. Most failed as `overloaded`, some for too many pinned cursors on a node. Freshness p99 was 1.1 s, and no answer was wrong. It was not traced. |
| `swap` | 83% | 14 of 14 |
| `roll` | 92% | 12 of 12 |
| `churn`, on 8 cores | 89% | 13 of 13, **but it tested no slow load**: the load was served in 1.2 s, where it should take 90. The worker probably sent the bytes straight to the nodes, past the store that the drill slows. |

**A feed of patches now takes a node past its limit.** It changes one number in rows of 4 KB, 3,000 to a batch, on a node with a budget of 128 MiB, which may take 556 in all. On two such machines:

| build | MiB resident at most |
| --- | --- |
| `c5034a12` | 372, 372, 375, 392 |
| `665a7c79` | **598, 600, 608, 675, 676** |
| the same with the earlier node options, which have the serial collector | 379, 388 |

So [the node's JVM options](collectors.md) are the cause. It is not mended. On a machine that was doing other work too, the same options took 518. There, one run with `-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=20` took 432, for a fifth fewer updates, and two with regions of 8 MB took over 2,100.

## Left as it is

A segment stores its texts as words only from 4,096 rows, so 2 MB of long texts can take twice the bytes that they would in a larger segment. Lowering that changes the bytes that a pipeline's segments are checked against.
