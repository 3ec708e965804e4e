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

These are single runs on a quiet machine of 32 cores. The second was shortened to `--warmup 30 --seconds 50`, and profiled its coordinators. It and the third logged collections of garbage and slow calls. The changes between those two were not timed one by one.

| | a4392ecf | 8d31b004 | 0e907bae |
| --- | --- | --- | --- |
| seed | 246892961357966 | 131649884768973 | 234307960466211 |
| who sleeps first | by rank | by bytes times age | [the cold, then by bytes times age](sleeping-and-waking.md#whom-to-put-to-sleep) |
| a wake from the store, p99 in ms | 379 | 120 | 112 |
| from a disk, p50 / p99 | 16 / 104 | 17 / 1,884 | 11 / 2,032 |
| busy p99 in the sweep, and without | 26, 3.9 | 23, 3.4 | 16.5, 3.2 |
| the sweep, s | 133 | 133 | 107 |
| the slowest save at the kill, s | 3.2 | 5.0 | 2.1 |
| guards | passed | **failed** | passed |

The second run had [637 stale answers](bugs/TAIL-20.md), and nine calls failed. Those that were read were wakes that outlasted their searches in the take-over.

**The kill.** The new planner began 0.5 to 0.6 s after it, and took about a second to start. Each node's first report then took one long turn. A write first needs its collection's definition, and that call waited behind every report. Calls now pass long reports, and the planner leaves a short gap after each, in which a write can take all its turns (`LongReports`). Spreading a report over several turns was not built, since a session's first command must list all of the node's copies.

**The sweep** had two causes. In the second run, up to a third of the least busy collections were asleep, so their searches were wakes. In the third, a fifth were as it began, and none by its end. What is left is mostly the nodes' collector. Each node paused 2.6 times a second for 15 ms at the median, and three quarters of the busy searches of over 6 ms began in some node's pause. In a smaller run, pauses went mostly to copying 4 to 7 MB of survivors. With ZGC on the nodes and a quarter of the collections, 1.1% of busy searches in the sweep took over 6 ms, and 0.1% outside it. So that alone may not do, and [it costs a quarter more CPU](collectors.md).

In the second run's sweep, a third of the planner's time went to looking at every wake in every turn, and an eighth to sorting whom to put to sleep. It now looks at the wakes that have news, and sorts a quarter as often. Its CPU for each swept collection fell from 1.13 to 0.75 ms.

**The wake from a disk** is missed by one stall, in which wakes and saves took up to 2.5 s and searches of awake collections went on. Away from it, the third run's slowest took 32 ms. In both traced runs it came 300 s after the start, when a worker first lists the whole store. No process paused for garbage that long, and the planner's profile showed nothing of it. The store, the nodes' files and all three logs share one disk here, and all three workers warned at some point that the store did not answer. So the log's syncs probably waited for that disk, but **that is not proven**. Each sweep had one or two shorter stalls too. The next step is a run with the logs on a disk of their own.

A node's "live heap" of 875 MiB includes old garbage, since its collector does not compact when asked. In a smaller run that gave 453 MiB, a histogram of one node had 279 MiB for 12,000 copies.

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
