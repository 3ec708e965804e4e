# A leader that gives way

## The problem

Raft keeps a leader for as long as its heartbeats arrive. In 0.5.0 a leader whose syncs took 2 s made saves take 11 s for as long as it lived, and one that reached no node or worker led for ever. Only a disk that took nothing for 3 s made it step down, to nobody in particular.

## What it does

The leader already polled the members twice a second. Each answer now has a `Fitness`, and `GivingWay` decides from those, with no clock or I/O of its own. The change of leader is the same transfer as at [SIGTERM](handing-over.md), so no rule of votes has changed.

- **The disk.** `SyncTimer` looks at the log every 20 ms, and counts the looks in which entries wait and none is synced.
- **The links.** Every node and worker calls every coordinator twice a second, and says whether it hears that one (`Reach`). For 300 nodes that is 600 small calls a second on each.
- **Hysteresis.** A round in which a follower is clearly better adds to an account, and any other round takes from it. The leader gives way at 1.5 s, and that doubles each time that it does so again soon.

## What was not chosen

These were reasoned, and not built.

| option | flaw |
| --- | --- |
| Ratis's timer of syncs | It knows of a sync only once that has ended, and a write can hang before its sync begins. |
| A fixed limit on a sync | When all disks are slow, the lead would go round for nothing. |
| So many bad rounds in a row | One quick sync would excuse a disk that is slow most of the time, and one slow sync before a quiet spell would count for ever. |
| The connections' keep-alives as the sign of reach | They come every 2 to 3 s, and show only one direction. |
| Nodes report a leader that they do not hear | A busy planner sounds the same, and its successor would be busier. |

## What failed

At first a member counted the peers that had called in the last 1.5 s. During an overloaded rolling restart, one follower counted a struggling third node and the leader did not, and it gave way. The leader's count now includes any peer that sends it anything, and is compared with the peers that a follower has heard steadily for 4.5 s.

## Figures

These are single runs of 3 coordinators, 2 workers and 3 nodes at 20 writes a second, on a machine that others loaded. A *gap* is the longest time in which some collection saved nothing, and is 0.2 s at rest.

| the leader's | 0.5.0: median save; gap | now |
| --- | --- | --- |
| syncs take 300 ms | 0.92 s; 0.92 s | 0.01 s; 0.69 s |
| syncs take 2 s | 10.9 s; 9.0 s | 0.01 s; 2.3 s |
| disk hangs | 0.09 s; 4.8 s | 0.01 s; 2.7 s |
| links to nodes and workers are cut for 30 s | 14.6 s; 29.1 s | 0.05 s; 2.9 s |

A cluster of 3 coordinators then took 36,559 writes in 31 minutes, on 32 cores with a load average of 47 to 247 and a shared disk. Its slowest write took 0.93 s, and its leader never changed.

The slow disk is a delay before each sync of the log. A real one also slows the saving of a vote, which no test has tried.
