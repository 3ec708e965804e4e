# A launcher for many machines, and what the machines did to it

## The problem

Every figure at 300 nodes came from scripts outside the repository, with a store that kept its files in memory. Nobody else could repeat them, and a power loss could not be tried with the store among the victims.

## What was built

`up` and `bench` take a topology and a machine's name. Every machine gets the same two commands, and works out all names and ports from the file.

| question | chosen | passed over, by reasoning |
| --- | --- | --- |
| Who starts the processes? | `up` on each machine. How a command gets there is the user's business. | One launcher with SSH. It would need keys, and would not fit a scheduler. |
| How do the machines start together? | The first generator holds a meeting over HTTP. It hands out the seed, says "in 4 s" once all have loaded, and takes the reports. | A start time on the command line, which remains for clusters started by hand. It has [lost us a run](scale.md#the-hottest-collection), and needs clocks that agree. |
| Which store? | A stand-in of under 400 lines: each key has one keeper, and every machine's stand-in passes calls on. It syncs unless told not to. | MinIO and SeaweedFS, which [each became the bottleneck](scale-and-faults.md#what-stopped-the-runs). A topology can still name a real store. |
| How do 269 million rows load in minutes? | `load_workers` on the nodes' machines, stopped before the run. | Keeping them. They would be counted, and would share the nodes' cores. |

The stand-in confirms "there already" only after syncing its directory. A writer takes that answer as proof, and the upload that won may not have synced yet.

In the second load at full size, one stand-in ran out of its 1 GB of heap, after thousands of abandoned reads in a minute. We took no heap dump. It now bounds its calls under way, has smaller buffers and 3 GB, and `up` says if it ends.

## The first runs timed the virtual machines

At a tenth of full size, searches had a p99 of 20 and 25 ms in two runs and of 108 to 2,703 ms in five others. Each bad run had one spell of 1 to 5 s, in which the generator itself sent up to 700 ms late.

- **Wrong guess: lost packets.** Almost every 5 s had a search of about 230 ms, which looks like TCP's least timeout. But the machines made about 10 retransmissions in 450,000 segments, and most of those were needless.
- **The cause of the spells** showed in the generator's resident memory, which grew by 200 MB a second during them and at no other time. The first touch of a page is slow on these virtual machines. The generator's heap is now touched at its start, and the example topologies do the same for workers and coordinators.
- The generator also got a machine of its own, in place of sharing the workers'. The searches of 230 ms went with these two changes, which were not tried apart.

| a tenth of full size, ms | search p99 | slowest search | small seals' p99 |
| --- | --- | --- | --- |
| before, seven runs | 20 to 2,703 | 272 to over 5,000 | 81 to 2,605 |
| after, two runs | 10.0 and 11.3 | 42 and 136 | 41 and 63 |

So look at `sent late` before believing a tail.
