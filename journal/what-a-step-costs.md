# Making a step cost what it changes

## The problem

One thread saves, promotes and keeps the barrier. Each version copied and sorted all its pieces, each scrape described every collection in one turn, and each report woke a pass over all of a collection's replicas. A hot collection has up to a hundred, so its seals cost the square of that.

## Versions

| option | why, or why not |
| --- | --- |
| A shared base and a short tail | The first plan. A bulk compaction removes from the base, so it needs a list of removals, a rule for when to make a new base, and a difference between two bases. |
| A persistent map from a library | It does not show which branches two maps share, so a difference still reads both. |
| **A binary trie on the segment ids** | Its shape depends only on the ids. A difference skips shared branches, and each branch carries its sums. It costs two small nodes for each piece. |

`StepCostTest` has the flight recorder count calls. A seal reads exactly as many pieces among 2,000 segments as among 20.

## Status

Status reads a dozen mutable parts of the planner, so it cannot simply run on another thread. Keeping a view of each collection always fresh would cost every seal. Serving a cached listing would let `settled` be older than the write before it. So a listing takes new views of only the collections that have changed, a few in each turn, and an adviser makes the answer.

Turns were first bounded by collections. The hot ones come together, and took 5 to 8 ms, so the bound is in replicas.

## Reports

A report now wakes a pass only if it completes next, changes the route, brings a trouble, or frees memory. A late acknowledgement gets its entry the next offer without a pass. The rest waits for a tick.

`tidemark bench planner --warmup 30 --seconds 22 --seed 1`, on 32 idle cores, three runs of each in turn. "Before" already had the trie, the views, and placement on its own thread.

| | before | after |
| --- | --- | --- |
| CPU for each seal, µs | 687 to 772 | 453 to 519 |
| a turn, p99, ms | 1.0 to 1.5 | 0.7 to 0.8 |
| the longest turn, ms | 14.5 to 16.3 | 12.6 to 16.4 |
| a seal's wait, p99, ms | 3.0 to 4.5 | 1.7 to 2.3 |

We traced the longest turns by sampling the thread's stack once a turn had run for 3 ms. The worst, at 27 ms, sorted a minute's receipts, which are now packed in 256 steps. The next recorded a placement once for each copy that left a collection. That was mended after these runs.

## What is left

The aim was 100 µs, and we expected the square to be most of the gap. It was about a third. Counted afterwards, a seal brings 3.8 passes over 25 replicas in all, and 21 commands, heartbeats and compactions included. No method has a tenth of the time. The profile is that of first touches of cold objects: a map lookup for a ledger costs more than the sums in it. With 4,000 seals a second, which saturates the thread, a seal costs 262 µs.

Getting much lower needs fewer objects for each replica, or fewer messages: a replica is told three times for each seal, to hold, to admit and to let go. Each offer also repeats the whole list of copies.

## A second round: throughput, and a freeze

At full size the thread was the bottleneck: 3,200 writes a second had a p99 of 313 ms. We profiled it with async-profiler, in `bench planner` and in a real coordinator, on virtual machines of 8 AMD EPYC cores. Each figure below is one short run, with two to four side by side, and like runs differed by up to 12%.

**The benchmark had left out over a quarter.** In a real coordinator 21% of the thread encoded batches and entered Ratis, and 6% woke event loops, with only 12 nodes. It also ran under G1, and a coordinator under ZGC, which cost it 8% more, or 19% with the coordinator's limit on inlining. It now runs with a coordinator's flags, so its figures are higher than those above.

**The floor.** Counted at 400 seals a second, a seal makes one version of 8 replicas on average, with 20 assignments and 21 reports. Between those the thread sleeps, and the kernel's part in sleeping, waking and waking others was 14 to 18% of its 590 µs or more. That alone is the aim of 100 µs. We take most of the rest for cache misses, since first touches lead the profile, but these machines cannot count them.

| change | gain alone | kept |
| --- | --- | --- |
| A `Courier` thread encodes and sends | It takes that 27% off the thread. `bench planner` does not see it. On one crowded machine, freshness was no different within the noise: 16 and 31 ms at p50, against 20 and 29. | yes |
| A replica has its routes and messages as fields, where four hash maps had them | Sending went from 11% of the thread to 4% at 1,000 nodes. But the whole was 477 µs a seal against 484, which is nothing. | yes, as it is no more code |
| The same for its share of the ledger | The ledger's look-ups, 6% at 1,000 nodes, left the profile. Not timed alone. | yes |
| A logged seal behind a next gets no pass of its own | Not timed alone | yes |
| **While the thread is behind, a collection's passes are a quarter of a millisecond apart for each of its replicas** | At 3,200 a second, p99 until current went from 354 ms to 141. | yes |
| Huge pages, under G1 | 608 µs to 592 | no |
| A young collection every 30 s, not 3 | 477 µs to 436 | no: every coordinator would keep ten times the garbage |
| The JVM's usual inlining | 421 µs to 419 at 1,600 a second | no |

With all but the courier, at 2,400 a second and 80% fill, a seal was current after 5.3 ms at p50 and 45 at p99. Before, it was 45 and 761.

**Wrong guess: that CPU for each seal would fall with each saving.** It hardly moved. A hot collection makes a version for every seal as long as the thread has time, so a quicker thread makes more versions, and a slower one lets seals share them. It is a poor measure past a few hundred seals a second, and the benchmark now also times each seal until it is current.

That elasticity is also why a share helps. Without one, seals share versions only once turns have grown long, and then every seal of every collection waits for about four long turns. With one, turns stay short and only the dear collections wait, once. It applies only while other events wait, so it needs no timer and costs an idle cell nothing.

**A freeze that nothing else had found.** At 3,200 a second, three of four runs never ended, the one of the earlier code among them. The thread stayed in one turn for minutes, with half a million events behind it. In each pass `ReplicaAdmission` made a copy for heat active, `Reservations` evicted it again for a queued compaction, and the ledger saw room come free and woke the same collection. The clock stands still within a turn, so no timer could end it. Now no collection has more than eight passes in a turn, whatever wakes it (`AgendaTest`).

**What we did not build.** A pass still visits every replica, although a small seal often changes only some. Counting each replica's objects in a map of its own is 18% of the thread. Mending both might gain a third, and leave it three times over the aim. Reaching it needs fewer messages for each version, or a thread that never sleeps.

**At full size it gained less than the benchmark promised.** 3,200 writes a second went from a p99 of 313 ms to 190, and 1,000 nodes from 332 to 1,049, on other machines and with other seeds. [That run](full-size-0.4.0.md) could not tell the code from the machines.

## A third round: chores

The tail was still missed, so we logged every turn of over 1.5 ms by phase. Of 613, the longest part of 187 was a briefing for placement, of 124 a step of a listing, and of 58 the tick. Only 232 were mostly events and passes. Each of those steps was bounded, but one turn could have them all, and a seal that came with them went out at its end.

Now they are `Chores`. A turn that has no pass, and no event behind it, takes one step of one, and another turn follows at once. A thread that is never free takes a step of each every 5 ms. A collection's review for jobs moved into its pass at the next tick, which ended a second list of busy collections.

`bench planner --warmup 60 --seconds 30`, seeds 1 to 3 in turn, on 8 idle virtual cores. Both columns have [the new rules for heat](heat-and-freshness.md), which did more for the tail than this: with the old ones, two runs side by side had waits of 5.5 and 2.0 ms and turns of up to 39 and 16.

| | `7c69e482` | with chores, `27b5cc58` |
| --- | --- | --- |
| CPU for each seal, µs | 729, 759, 735 | 705, 683, 653 |
| a turn, p99, ms | 0.84, 0.89, 0.87 | 0.74, 0.65, 0.67 |
| the longest turn, ms | 10.9, 9.0, 10.9 | 7.4, 7.9, 9.7 |
| a seal's wait, p99, ms | 0.93, 0.84, 0.81 | 0.76, 0.51, 0.52 |
| at 3,200 a second and 80% fill, one run of 25 s: until current, p50 / p99 | 9.3 / 211 | 10.6 / 96 |

A chore's step now counts as a turn, so the turns' p99 is of more and shorter turns. The other rows compare like with like.

**Those runs were too short.** With the full warm-up of 150 s and 60 s timed, on another machine, `665a7c79` [missed the longest turn](figures-before-0.6.0.md#the-planners-thread) in every run with 300 nodes. We sampled the stack in one more run, beside other work. Its dearest turn, with 21 ms of CPU, began an epoch in the constructor of `EpochReceipts.Packing`, which allocates a minute's receipts at once. Others of over 10 ms were steps of a listing, and passes in the seconds after the node failed. With 1,000 nodes, each briefing for placement also reads every node. None of these is mended.

**Wrong guess: that lumps of work made the queues at 3,200 a second.** We gave a real coordinator 42 nodes and 4,000 collections of two copies, on nine machines, and changed its settings every 20 s. At 3,600 seals a second its thread was 75% busy, and turns weighted by their length took 0.94 ms. Spreading a tick's passes evenly made that 0.84, and bursts of 128 events in place of 1,024 made it 0.89. Neither was kept. The queues come only with saturation:

| seals a second, one run each | thread busy | weighted turn | freshness, p50 / p99 |
| --- | --- | --- | --- |
| 3,600 | 75% | 0.9 ms | 27 / 78 |
| 4,800 | 93% | 3.5 ms | 48 / 146 |

A seal waits for the thread three times: to be saved, to be promoted, and to be offered. Each is about a turn and a half. Sending offers before the turn that follows their commit would spare a fifth of that, and was not built.

**Where a seal's 200 µs go** on that coordinator: 19% for the barrier and the ledger, 15% for checking and saving it, 13% for reports, 15% for reserving, choosing and promoting, 10% for chores and 5% for commands. The leading frames are first touches, such as the next element of a list of two. Nothing about the heap helped:

| 12,000 collections at 1,500 a second, two runs side by side | µs a seal |
| --- | --- |
| ZGC, as shipped; G1 with huge pages | 404; 400 |
| a young collection every 30 s with the usual inlining; tenuring after one | 460; 458 |

So **100 µs is missed by far, and stays so**. At 400 seals a second, about 160 µs are the kernel's for sleeping and waking, and only a third of the whole grows with the replicas. A thread that spins would meet no target that counts its CPU. What is left is a catalog and a ledger in flat arrays, which we did not try.
