# What closing the losses cost

Did 0.7.0's lease from the store, its copies in memory and its [tiers](tiers.md) slow small writes? **We got no figure, because 803042f1 did not finish `prices` in any of three runs.** Release 0.6.0 (436dc191) finished all three.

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

No stage or role can be blamed yet. The output went to a file that was to be summed up at the end, so it was lost with each run. Our guess is that the run stalls before the load starts, where `Preparation` waits up to ten minutes for the collections to settle. The fault may be the cluster's or the benchmark's. Later commits were not run.

The next step is to run the command with its output in view and no time limit. If the guess is right, it ends by naming a collection that has not settled, and what that waits for.
