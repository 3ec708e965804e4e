# The fixed cost of a collection

## The problem

By 0.5.0's manual, 100,000 collections needed 10 GB of a coordinator's heap. A new leader built a runtime for each, and one reply listed them all. The aim was 3 GiB, and 3 s for the slowest save when the leader is killed.

Figures here are single runs on a machine with a load of 120 to 310 on 32 cores, unless they say otherwise.

## What was found, largest first

| found | by | change | gain |
| --- | --- | --- | --- |
| Each collection had its fields twice, in its spec and in its version. | a histogram of a catalog of 100,000, with 20 fields and two segments each, read from its snapshot | Equal fields and index settings are one instance. | 843 MB to 310. The snapshot is 19 MB either way. |
| Each had a runtime, a routing row and a pass at each failover. | reading | A sleeper at rest is *dormant*: `Runtimes` makes its runtime again at the next call. | not measured alone |
| A flush that waited for its read-back asked for a pass at each tick, and the read-back queued behind every other collection's job. | a profile: passes took 76% of a full planner, and 7,974 of 10,000 tails were unflushed after two minutes | No such pass, and read-backs go first. | 12,000 are all flushed 35 s after their load. The rows were made cheaper to index in the same step. |
| A new planner copied the catalog twice, and sorted every sleeper's size. | a profile: 2.4 s of CPU, of which these were about 20% and 37% | One copy. Small sizes are sorted 1,000 a tick, behind a larger one that stands for them. | not measured alone |
| Each report of a node added up the heat of all its collections. | a profile: 16% of the node's samples, with about 5,000 copies | One running sum. | not measured alone |
| Each page of a listing looked again at every sleeper that waited for a worker. | a profile: 42% of the planner's samples | A sleeper with no problem is looked at when it changes. | not measured alone |
| The scrub made a call for each collection, the tracer kept a timeline for each, and a cache read all its idle files each second. | reading | Batches; idle timelines go; the cache knows its next expiry. | not measured |

## At full size

[Performance](../docs/performance.md#many-tenants) has the one quiet run, at a4392ecf with seed 246892961357966. The wake from the store and the heap met their targets. The three misses were not traced there, so these causes come from smaller or busier runs.

- **The kill, 3.2 s.** The election took a quarter of a second. On the busy machine the rest was the planner's start, and then the first reports and passes of the collections that were awake.
- **The sweep, 6.6 times.** Against the phase just before it, whose p99 was 11.8 ms, it was 2.2 times. Saves' p99 rose to 1.2 s. The choice of whom to put to sleep ignores size: in a run of 12,000, 36 large collections that had been searched a few times held 70% of the memory, and a third of the active ones slept. Ordering idle ones by age times bytes is untried.
- **The wake from a disk, 104 ms.** The workload does not check that a wake found its files, so some may have gone to the store.

A node's live heap was up to 992 MiB after the sweep, with a budget of 1 GiB. Small objects live on the heap and are charged, but the uncharged part was not measured. The last snapshots had 227 MB, probably from the tails of the load.

## The round hides missed events

The planner visits 200 runtimes a second with no event. In a test that is each one every second, but among 15,000 it is once in over a minute. With the round turned off, the simulator showed that a small write to a sleeper relied on it.

In the workload, a few wakes outlasted their searches. In the one whose status was read, the copies were in sync and no entry had a route. Which event was missed is not known. A wake that searches wait for now gets a pass at each tick.

With the round off, a report of waste still brings no survey, and some of the reference model's runs of sleepers never settle, since a survey or a job waits for the round.

## Not chosen

- **Packing dormant states into bytes.** It would save most of the remaining 310 MB, but every reader of the catalog would have to unpack them.
- **Flushing sleepers' tails at once,** so that no dormant collection has one. A sleeper with a write a minute would cost ten times the uploads. Small tails stay, and `Dormancy` keeps the time of each one's flush.
- **Weak references to runtimes.** The simulator would no longer be deterministic.
- **A lower charge for tiny objects.** About 30 KB of a tiny collection is its three objects' allowance for the heap. Their real cost was not measured, so it is unchanged.

## A wrong guess

The workload's first rows had Base64 as ballast. Keywords are also indexed by their words, and each change between letters and digits makes one. So workers spent nearly all their time on summaries. The ballast is now punctuation.
