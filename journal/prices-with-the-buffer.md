# `prices` with the write buffer

The write buffer, exact charges, promotion without a record, pages in files, a smaller summary and new placement landed together. What do they gain under `prices`, and what is the limit now?

**The cell now saves 20,000 writes a second, but misses the target there:** freshness p99 was 256 to 840 ms, against 100. It holds 12,000 with room to spare, and 15,000 in two runs of three. Release 0.6.0 collapsed in every run at 15,000 and at 20,000. The limit is the planner's thread.

## Method

Each commit ran three times, in turn with 0.6.0 (436dc191), on 32 otherwise idle AMD EPYC cores. Each used its own generator. There were 24 nodes and 3,000 searches a second.

```sh
tidemark bench prices --writes 15000 --warmup 100 --seconds 45 --seed 26717         # 8eea48c33
tidemark bench prices --writes 12000,20000 --warmup 150 --seconds 120 --seed 20647  # e7f07e1ae
```

The first is shorter than the usual method. The second times 60 s at 12,000, and then jumps to 20,000 for 60 s, so **20,000 had no warm-up of its own.** The new code's nodes were 86.0% and 84.0% full after loading, which is 0.7 to 0.8 points less than 0.6.0's with the same rows, and 90% and 89% full in the last quarter.

Threads' CPU is from `/proc/PID/task/*/schedstat`. Profiles are the flight recorder's CPU-time samples, for 25 s of the warm-up at 12,000: of the leader in the first run, and of four nodes in the second. The nodes' profile has only two thirds to three quarters of the samples that their CPU should give.

Times are p50 / p99 in ms. `vcpu_wait_s` is the seconds that the machine's CPUs waited for its host, which took under 1% of the CPU in every timed part. No answer was wrong, of 3.4 million for each side, and no search was unanswered.

## Every run

At 15,000 a second:

| run | code | `vcpu_wait_s` | freshness | its maximum; worst collection's p99 | save | search | writes never saved | refusals, all `backlog` | fullest node | store writes for 1,000 | servers' cores | failed guards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 76 | 342 / never | never | 159 / never | 34 / 432 | 6.1% | 29,643 | 98% | 7.6 | 24.4 | 4 |
| 2 | new | 48 | 33 / **106** | 194; 179 | 18 / 70 | 2.7 / 29 | 0 | 0 | 93% | 4.5 | 19.6 | 1 |
| 3 | 0.6.0 | 63 | 516 / never | never | 258 / never | 17 / 279 | 5.2% | 9,480 | 96% | 7.4 | 23.7 | 4 |
| 4 | new | 8 | 29 / 95 | 202; 202 | 15 / 60 | 2.4 / 22 | 0 | 0 | 92% | 4.7 | 18.6 | 0 |
| 5 | 0.6.0 | 24 | 465 / never | never | 210 / never | 19 / 295 | 3.9% | 5,847 | 97% | 7.7 | 24.0 | 4 |
| 6 | new | 5 | 29 / 87 | 255; 199 | 15 / 61 | 2.3 / 22 | 0 | 0 | 93% | 4.6 | 18.3 | 0 |

At 12,000 a second, where both saved every write and refused none:

| run | code | `vcpu_wait_s`, of the whole run | freshness | its maximum | searches' p99 | servers' cores | seconds with p99 over 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 20 | 38 / **111** | 256 | 38 | 21.7 | 13 |
| 2 | new | 8 | 23 / 52 | 90 | 15 | 14.7 | 0 |
| 3 | 0.6.0 | 2 | 36 / 93 | 245 | 28 | 21.1 | 5 |
| 4 | new | 3 | 23 / 47 | 107 | 15 | 14.4 | 0 |
| 5 | 0.6.0 | 19 | 37 / **119** | 317 | 42 | 21.3 | 12 |
| 6 | new | 7 | 24 / 59 | 174 | 19 | 14.7 | 2 |

The same runs at 20,000 a second. The last four columns cover both rates.

| run | code | saved a second | freshness | its maximum | searches' p99 | servers' cores | seconds with p99 over 100 | refusals, all `backlog` | worst collection's p99 | fullest node | store writes for 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 17,699 | 461 / never | never | 191 | 24.2 | 60 | 0 | never | 97% | 5.8 |
| 2 | new | all | 36 / **840** | 1,524 | 40 | 20.5 | 9 | 72 | 1,450 | 92% | 3.9 |
| 3 | 0.6.0 | 18,383 | 623 / never | never | 193 | 23.9 | 60 | 0 | never | 97% | 5.8 |
| 4 | new | all | 36 / **344** | 770 | 37 | 20.6 | 7 | 0 | 586 | 94% | 4.0 |
| 5 | 0.6.0 | 18,858 | 369 / never | never | 311 | 24.3 | 60 | 545 | never | 96% | 5.8 |
| 6 | new | all | 36 / **256** | 412 | 33 | 20.2 | 13 | 0 | 369 | 92% | 3.9 |

The new code failed two guards in each, those on freshness and staleness. Its worst second was always the third after the jump, and it recovered by itself. But 7 to 13 seconds of the 60 missed the target, so we do not expect a warm-up alone to meet it.

Earlier single runs of the code just before 0.6.0 gave 30 / 63 at 8,000, 39 / 129 at 12,000 and 105 / 3,424 at 15,000, with 8.3, 7.0 and 6.8 store writes for 1,000. With [0.6.0's last choice of flushes](tails-after-a-burst.md), one run saved 13,241 of 15,000 a second while the host took 6.5% of the CPU.

## Where a write's time goes

These are means in ms from the cluster's traces, as ranges over the new code's three runs.

| stage | 15,000: all | 15,000: the slowest 5% | 12,000 and 20,000: the slowest 5% |
| --- | --- | --- | --- |
| **the planner's queue** | **14 to 17** | **26 to 41** | **63 to 145** |
| the commit | 8 to 9 | 22 to 24 | 23 to 38 |
| between processes | 4 to 6 | 10 to 15 | 12 to 18 |
| becoming searchable on a copy | 2.5 to 3.1 | 6 to 7 | 6 to 13 |
| outside the trace | 2.1 to 2.4 | 7 to 13 | 9 to 133 |
| waiting for room, or behind an earlier write | 0 | 0 | under 1 |
| in all | 32 to 37 | 72 to 95 | 122 to 350 |

A write still meets that queue three times: to be admitted, after its commit, and when its copies have reported. The stage includes the planner's own work.

## Where the CPU goes

These are cores, as medians of three runs. Some of the new code's smaller figures are from its last run alone.

| | 0.6.0 at 12,000 | new at 12,000 | new at 20,000 |
| --- | --- | --- | --- |
| nodes: event loops for HTTP and most searches | 4.0 | 4.8 | 6.7 |
| nodes: building lengths with edits | 3.5 | under 0.2 | under 0.25 |
| nodes: the link's thread, with the keeper | 3.4 | 3.0 | 3.7 |
| nodes: collectors | 1.2 | 0.7 | 1.0 |
| nodes: search threads | 1.0 | under 0.2 | 0.3 |
| nodes: compilers | 0.65 | 0.64 | 0.69 |
| leader: event loops | 0.90 | 0.87 | 1.02 |
| **leader: the planner's thread** | 0.59 | 0.50 | **0.80** |
| leader: the tracer | 0.17 | 0.15 | 0.24 |
| the machine idle | 25% | 46% | 25% |

At 15,000 the workers took 2.3 cores where 0.6.0's took 4.2, and the generator took 3.2. The kernel had 12 to 16% of the machine throughout.

The profiles divide the three largest as follows, in percent of each.

| threads | parts |
| --- | --- |
| the planner | Saving a write takes 43: the catalog's edit 16, the gates 9, receipts and rules 7, and checking the write's definition 6. Feeding takes 18, and other passes and ticks 14. |
| a node's link | The keeper takes 32, of which appending to buffers is 11. System calls take 24, decoding and answering saved writes 21, and encoding and sending new ones 12. |
| a node's event loops | Searches take 48, of which at least 13 is making the buffer's terms and columns. Reading and routing requests takes 17, system calls 16, and preparing writes 11, of which parsing is 6. |

## The roofline

The limits are those of [the two prototypes](where-the-time-goes.md). Figures from a profile are estimates, and count two copies.

| µs for a write | limit | target | now |
| --- | --- | --- | --- |
| the one thread that orders writes | 3 to 5 | 12 | **40**, and 0.6.0 takes 49 |
| appending it on a copy | 14 to 18 | | 14, and about 25 more when searches index it |
| the keeper on a copy, with that append | | 50 | 40, without system calls and decoding |
| the whole link's thread, for each copy | | | 125 at 12,000, and 91 at 20,000 |
| all servers, for each further write from 12,000 to 20,000 | | 350 | **690 to 780** |

The target of 350 is defined against searches alone, which we did not run, so the slope stands in for it. At 40 µs the planner's thread is full at 25,000 writes a second. The machine would be full near 30,000.

## What each change gained

**The changes were not timed one by one**, so the buffer alone has no figure under `prices`. The threads give a rough division of the 6.6 cores saved at 12,000. The builds' 3.5 and most of the collectors' 0.5 are the buffer's. The planner's 9 µs a write probably come from the record that is gone. The third fewer store writes, and the lack of refusals, probably come from exact charges.

Nothing was tuned on the strength of these runs.

## Wrong guesses

- We expected full nodes and flushes to be the next limit, as they were for 0.6.0. No node passed 94%, and room is no visible stage of the traces.
- We first read the link's thread as the copy's cost, at twice its target. Over half of it is messages.
- At 12,000 and 15,000 the worst second was the first or second timed one in all six runs. We suspected our reading of `/proc`, but moving that by ten seconds changed nothing. The benchmark begins to list collections and to ask for traces just then, which is our untested explanation. Those seconds are counted in every figure above.

## What to fix next

1. **Take the planner's thread off a write's way.** Its queue is nearly half of the mean and a third to a half of the tail, and it is 80% busy at the target. Until then there is one cheap gain: `Call.Append.suits` computes digests of the layout and the indexes for every write, which is 5% of that thread.
2. **Send writes and their answers in frames.** Each is a call of its own. System calls are 47% of the leader's event loops, and messages are over half of a node's link.
3. **Trace a sample.** The tracer takes 12 µs a write, which is the whole target of the thread that it watches.
4. **The nodes' event loops.** They are the largest cost, and grow by 230 µs for each further write. We have no profile at 20,000 to say how much of that is searches of longer buffers.
5. **The benchmark.** It should ask for traces and listings during the warm-up too. Then time 20,000 with its own warm-up, uniform traffic, and 30 minutes, none of which was run.
