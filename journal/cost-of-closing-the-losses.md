# What closing the losses cost

Did 0.7.0's lease from the store, its copies in memory and its [tiers](tiers.md) slow small writes? **The first attempt gave no figure, because 803042f1 could not load `prices`.** Release 0.6.0 (436dc191) finished all three runs.

## Method

The two commits ran this in turn on 32 otherwise idle AMD EPYC cores, and a run was killed after 600 s.

```sh
tidemark bench prices --writes 8000 --warmup 150 --seconds 60 --seed 26919
```

Latencies are p50 / p99 in ms. `vcpu_wait_s` is the seconds that the machine's CPUs waited for its host.

| run | commit | wall s | CPU s | `vcpu_wait_s` | freshness | save | search | cores of coordinators, nodes, workers | store writes for 1,000 | wrong answers | failed guards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 436dc191 | 292 | 5,426 | 9 | 28 / 61 | 11 / 33 | 3.2 / 20 | 3.1, 12.5, 1.6 | 6.1 | 0 | 0 |
| 2 | 803042f1 | killed | 1,437 | 147 | | | | | | unknown | |
| 3 | 436dc191 | 313 | 5,707 | 1,996 | 250 / 14,615 | 129 / 14,418 | 45 / never | 2.8, 13.1, 2.1 | 6.3 | 0 | 4 |
| 4 | 803042f1 | killed | 1,477 | 322 | | | | | | unknown | |
| 5 | 436dc191 | 289 | 5,710 | 121 | 39 / 127 | 16 / 66 | 4.4 / 40 | 3.5, 14.5, 1.8 | 6.1 | 0 | 1 |
| 6 | 803042f1 | killed | 1,370 | 2 | | | | | | unknown | |

## What differs

The spread of 0.6.0 follows the host, which took 0%, 24% and 4% of the CPU in the timed minute. Run 3 missed three latency targets and left 2,352 searches unanswered, and run 5 missed the target for freshness.

The host does not explain the killed runs, since run 6 had the quietest host of all. Each used a quarter of 0.6.0's CPU in twice the time, so it mostly waited, and cannot have carried the whole load.

The output went to a file that was to be summed up at the end, so it was lost with each run. We guessed that collections did not settle after loading, which was wrong.

## The cause

Run by hand, the load stopped at 95% of the rows, with every node full and writes refused with `no_room`. The fix of [FIND-21](bugs/FIND-21.md) had given each field its own 4,096 places in a collection's summary. The workload has a keyword of 220 bytes that differs in every row, and all its values were listed. So the summary of one collection of 3.2 MB took 668 KB. No test had long unique keywords beside a tight budget.

A term now takes one place for every 16 bytes, so that field lists nothing. On three nodes and one seed, the same rows fill 88.8% of the memory, where 0.6.0 took 86.0%. We believe that the rest is a second text field's own places, and the counts by field. That was still a regression for small collections on nearly full nodes, until [the summary was made smaller](summary-size.md).

## The second attempt

**With that fix, 10cc2b6d is slower than 0.6.0.** The two ran in turn again, with `--warmup 100 --seconds 45 --seed 51377`, which is shorter than the usual method. No answer was wrong, and no run met the targets for latency. The host took too much CPU for these runs to size the difference.

| run | commit | `vcpu_wait_s` | the host took | freshness | search | memory after loading | cores of coordinators, nodes, workers | store writes for 1,000 | searches unanswered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 436dc191 | 1,511 | 22% | 27,394 / never | 356 / never | 85.2% | 2.4, 14.9, 2.3 | 7.4 | 13,169 |
| 2 | 10cc2b6d | 1,345 | 26% | 18,874 / never | 532 / never | 87.9% | 2.2, 13.7, 2.5 | 9.0 | 18,264 |
| 3 | 436dc191 | 945 | 18% | 94 / 3,572 | 15 / 272 | 85.2% | 3.2, 14.0, 2.1 | 6.7 | 0 |
| 4 | 10cc2b6d | 748 | 14% | 6,685 / never | 119 / never | 87.9% | 2.8, 14.6, 3.3 | 8.9 | 4,028 |
| 5 | 436dc191 | 543 | 11% | 50 / 138 | 5.9 / 58 | 85.2% | 3.3, 14.4, 2.0 | 6.6 | 0 |
| 6 | 10cc2b6d | 308 | 10% | 78 / 1,090 | 11 / 358 | 87.9% | 3.3, 14.5, 2.6 | 8.8 | 0 |

Runs 1, 2 and 4 ended with some offered writes unsaved.

Three things differ in every pair: the nodes begin 2.7 points fuller, the store takes a fifth to a third more writes, and the workers are busier. Tails have only the room below 94%, so those points are about a third of it, and flushes must come sooner. That is our explanation, and no stage was traced. This workload's queries also [cost twice as much](tiers.md) in the engine. So the summary's size is the first thing to win back, and those queries the second.
