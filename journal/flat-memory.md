> Partly overtaken by [Collectors, pauses and who goes first](collectors.md#deleting-heaplimit): nodes now use G1, and `HeapLimit` is gone.

# Keeping memory flat

## The problem

The first soak ran on a machine that other work overloaded. None of 6.6 million answers was wrong and all 59,488 batches were served, but it failed four guards. Between seconds 214 and 624, 44,599 searches went unanswered, search p99 was 3 s, and two kinds of heap grew. These are the lowest samples of each quarter, summed over the processes:

| | quarter 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| segments | 2,127 | 2,764 | 3,082 | 3,111 |
| mappings | 9,498 | 13,885 | 14,076 | 14,112 |
| store, MiB | 5,248 | 5,342 | 5,401 | 5,319 |
| catalog, MiB | 4.4 | 5.1 | 5.2 | 5.3 |
| workers' heaps, MiB | 711 | 1,043 | 857 | 788 |
| coordinators' heaps, MiB | 170 | 231 | 440 | 485 |
| nodes' heaps, MiB | 862 | 1,170 | 4,788 | 5,057 |

The samples counted garbage, so they could not tell a leak from a lazy collector. Separately, a flood of searches took a node 1 GiB past its allowance, for good.

## Looking for a leak

Three nodes took 30 seals and 300 searches a second for 11 minutes, with many pinned cursors and 845 index rebuilds. A second client opened a connection for each request, and created, filled, searched and dropped 1,400 collections, each with a field of a new name and cursors left open. We compared class histograms each minute.

| | live heap | what grew |
| --- | --- | --- |
| a node | 14 to 17 MiB | The names of dropped collections. A heap dump traced them to Jackson's table of map keys, which has a bound. |
| the worker | 312 to 336 MiB, mostly its cache of objects | One path for each collection that it had ever written to, in the directory store. That set now has a bound. |
| a coordinator | 18 to 38 MiB | Ratis's cache of the log, until the next snapshot. |

Threads, open files, mappings and the disk caches did not grow. A dropped collection leaves an empty folder in a directory store. Removing it would race with an upload by another worker, so it stays.

Minutes show little of a slow leak, so `BoundedStateTest` runs the planner and the view keepers in the simulator and counts every reference that they can reach at rest. With `-Dsim.rounds=30000` it made 2,002,774 changes and dropped 30,000 collections, in 11 minutes:

| references | after 6 rounds | after 30,000 more |
| --- | --- | --- |
| the catalog's snapshot | 94 | 94 |
| the planner | 415 | 420 |
| three view keepers | 643 | 643 |

## The cause

We had assumed that the serial collector collects the old generation before it enlarges it. In JDK 25 it does not: a program with 20 MB of live data grew to 1,860 MiB without one full collection. So a node kept all the garbage that was ever promoted, up to `-Xmx`, which by default is a quarter of the machine. Overload only made that quick.

## Options for a node

| option | |
| --- | --- |
| A low `-Xmx` | It forces collections, and kills the node when live data passes it for a moment. The heap that objects are charged for also grows with the budget, so no one figure fits. Not built. |
| G1, with concurrent collections | Its longest pause was shorter, and it paused for longer in all. It needs only flags. |
| Serial, with a thread that collects past a soft limit | Chosen: `HeapLimit`. |

These are single runs of `bench overload` with floods of up to 512 heavy and 5,000 plain clients, on four cores of a machine with a load average of 20 to 55. Their latencies varied more from run to run than between the options, and are left out.

| | most anonymous memory, MiB | at the end | one node's pauses in all, s | longest, ms |
| --- | --- | --- | --- | --- |
| serial, as it was | 874 | 848 | 4.9 | 74 |
| with the soft limit, two runs | 351, 528 | 247, 214 | 4.7, 4.2 | 151, 235 |
| G1 with the soft limit | 271 | 212 | 6.4 | 69 |
| serial with the limit and survivor spaces of 24 MB (326e999) | 269 | 267 | 3.3 | 59 |

The limit first rested for 50 times its last pause whatever happened, and the heap grew by 350 MiB in one such rest. It now rests for 5 times the pause once the heap is far past the limit. What helped most was to promote less: with larger survivor spaces the last run needed no full collection at all. The limit remains for whatever does get promoted.

## Measuring a live heap

Only a full collection shows what is live. A class histogram counts it exactly, but paused processes for 120 to 650 ms on a busy machine, and a coordinator's followers call an election after 500. A collection alone took 36 to 230 ms, so the soak asks for that and reads the heap straight afterwards.

Forced collections would have hidden the very fault that we had found. So every third node is left alone, and a new guard holds all nodes to their allowance.

## Slow spells

The second soak passed, with a freshness p99 of 457 ms. A usual minute's median was 15 to 23 ms throughout, so nothing crept. The tail came from spells around seconds 432 to 520, 778 to 837, 1,245 to 1,265, and in the last minute. In the two worst stretches the median was over 500 ms, while the coordinators' CPU fell from 1.9 cores to 1.3 and the workers' from 2.5 to 0.6. Searches kept a p99.9 of 12 ms, and no process logged a warning. So something waited, and the nodes' search path did not. We guess that it was the one disk, which the store, the logs, the caches and unrelated builds shared, but that run did not sample it.

A run of 9 minutes (seed 278934839124761, at c18902c) did, and settled nothing. Its freshness p99 was 655 ms, on a machine that small clusters also used. One spell of 4 s matched a burst of 715 MB/s on the disk. A longer one, in its first 40 s, came with an idle disk and slow searches, so it looks like a lack of CPU.
Wrong guess: the disk. A soak on a machine of its own (ed8a821) had a freshness p99 of 590 ms, with batches over 150 ms in 147 of its seconds. In those spells the disk was quieter than usual, and a commit took 2 to 3 ms. The coordinators' 1.2 cores were the clue that we had misread: it was one thread at its limit, with everything else waiting for it.

A profile of a spell put 93% of the planner's samples in `Barrier.retainedSlices`. For each of a node's slices it went through every pin, and for each pin it copied and searched the list of versions. Pinned cursors on a collection that promotes many times a second make all three long, so the cost was cubic. Only the soak pins cursors at that rate, which is why no shorter benchmark showed it.

Each pin is now looked up once (00ecbff), and 16 simulator traces are the same before and after. With the same seed, p99 went from 590 to [69 and 83 ms](figures-of-0.2.0.md#soak). The lists are still searched, so the cost is quadratic in one collection's pinned versions. The guard on the coordinator's uncollected heap had failed in the slow run (70 to 88 MiB), and passed in both after it. We did not find out whether the fix is why.

## The catalog's guard

Receipts now last twenty minutes, so the catalog still grows in the soak's second quarter, and that guard fails. We lengthened the warm-up to 840 s (3c64a6d). An independent check found that [less strict](chaos.md#greetings-retained-slices-and-the-soaks-warm-up), so we took it back, and the guard still fails. A file's receipt needs only ten epochs, and keeping those apart would shrink the catalog. That changes the snapshot's format, and was not built.

## Settled too early

After a whole restart, status once said `settled` while searches got "shard 0 has no copy that is ready". The first entry to report is given a route even if that lacks shards, and status asked only whether the entry had some route and no offer open. `SettledTest` reproduces two ways past that. The entry falls silent before it is offered a whole route. Or status is asked in the same burst of events as the report of the last load, before the planner makes the offer. Overload makes both likely. Status now asks whether the entry's own route covers every shard with copies that are in sync.
