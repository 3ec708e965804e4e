# Advisers: choices leave the promoting thread

## The problem

At 300 nodes and 86% memory the allocator took the planner's thread for 149 ms twice a second. At 89%, single turns took 13 to 67 s, and the whole cell froze. `PlannerBenchmark` had missed it, since its nodes were nearly empty and nothing was hot.

So the first step was `tidemark bench planner`: the real planner on a real thread, against simulated nodes that are 89% full, with moving heat, compactions, a scrape each second and a node that fails. It showed the freeze at once, on the commit "Load bench planner to the fill that was asked for".

| 300 nodes, seed 1, a shared machine | longest turn | a seal's wait, p99 | seals refused | CPU for each seal | failed node replaced |
| --- | --- | --- | --- | --- | --- |
| before | 13,472 ms | 67,814 ms | 18,627 of 32,309 | 5,219 µs | not in 45 s |
| before, loaded to 93.5% by mistake | 18,220 ms | 186,428 ms | 79,327 of 98,036 | 2,387 µs | not in 34 s |
| advisers, with [one memory rule](one-memory-rule.md) | 33 ms | 3.9 ms | 0 of 12,001 | 1,256 µs | 357 ms after it was due |

The advisers and the memory rule went in as one commit, because placement read the old rights throughout. Their separate gains were not measured. [Fewer copies for heat](heat-and-freshness.md) and the cheaper steps that followed have their own figures.

## Options

| | what it gives | why not, or why |
| --- | --- | --- |
| Bound the search on the thread (effort 2,000 for 50,000) | Small seals at 26 / 89 ms in a throwaway patch | Repairs and seals still share a budget, and each new search needs its own bound. It was skipped as an interim step, since the advisers were ready within the hour. |
| Let the adviser read the live ledgers under a lock | No second picture of the cell | The lock is the stall again. |
| Copy the whole cell for each question | Stateless advisers | It costs the promoting thread 12,000 views a tick at the largest size. |
| **Give the adviser its own picture, and send it what changed** | The promoting thread pays for changed collections and one line a node | Chosen. |
| Time the planner inside the simulator | No second set of fake nodes | Its clock has whole milliseconds, and it is too slow to be paced at 1,000 nodes. A wait of 2 ms could not be measured. |

## What was built

`Adviser` takes one question at a time. The question runs on another thread, and its answer comes back as an event. One that throws costs only its own answer. The simulator delays one answer in twenty by up to 200 ms.

**Placement** gets a `Briefing`, updates its `Cluster`, and applies each move that it finds to that picture, so the next search counts on it. The planner records a proposal only if the collection's serving copies are still those that it was made for, and the bytes fit. It compares no versions, or a busy collection would reject them all. A rejected proposal needs no undoing: its collection is in the next briefing.

The picture takes each node's kept bytes from the ledger, not from its own sums. With its own sums it would lack the growth of reserved rewrites and patched rows, and would propose the same rejected move for ever.

**Compaction** sends each changed collection's immutable state to its `Surveyor`. The jobs that come back wait in the collection, and each is checked when a worker is free: its inputs must be unchanged and free, and its context still in current. Voiding all proposals at any promotion would have been simpler, but a busy collection would then lose its turn to every quiet one. Jobs for seals that still wait stay on the promoting thread, since a publish waits for them and choosing them reads no segment of current.

## What went wrong

- **A split with no parts lost its rows in the simulator.** Two segments could each be split, and not together, so the job had an empty list of parts and its output was empty. `Job.Compact` now refuses parts that do not cover its inputs.
- **Moves became quicker than the barrier's assumptions.** A node came back, was told to drop a copy, and was given it again 3 ms later. Its first report was taken as proof that it still had the copy. A first report now counts only for copies that are placed.
- **The adviser used 41% of a core at 93% memory,** half of it in searches for balance that found nothing. It now makes at most one fruitless search for balance in an answer.
- Status is `rolling` for up to a tick after each change, until the survey is back. Saying `settled` sooner would be a guess.
