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
