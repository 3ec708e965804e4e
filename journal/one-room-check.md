# One room check, and holds as leases

## The problem

Testers found eleven ways in which something was acknowledged and then not served: [ROOM-1](bugs/ROOM-1.md) to 3, [ROOM-5](bugs/ROOM-5.md), [WAKE-1](bugs/WAKE-1.md) to 6 and [SHARE-2](bugs/SHARE-2.md). Writes, index settings and switches each had their own loop over the copies, and their own branch for sleepers or none. Each left out something else.

## The design

A record states its `Growth`: its objects, and all that a node builds from them. `RoomCheck` says whether that fits, on the copies of a `memory` collection or in the room that a sleeper wakes in. Writes, merges of waiting seals, index settings, publishes and rollbacks ask it. A drain and a change of residency grow no collection, and ask `WakeRoom` directly. Compactions and copies still ask the ledger as they are about to load.

A hold on a collection, or on a node's drafts, is a lease that a load's progress renews. A retry only keeps its caller in line.

## What was not chosen

| option | why not |
| --- | --- |
| Replay each record into a copy of the state, and weigh that with `DetachedFootprint` | It reads every segment for each write, on the thread that promotes. |
| A larger factor for unbuilt lines | One character can fold to several words, so any factor is a guess, and ordinary writes would pay it. |
| Send every write of dense text to a worker | Small writes are promised to outlast the store and the workers. This is done only below feature level 2. |
| Let every node that is down refuse writes | A full dead node would stop its collections until their copies had been made again. Only the room for sleepers cannot be had back by moves. |

## The check

`AcknowledgedTest` offers rows and deletes to two full nodes, beside searches, restarts, drains, rollbacks and changes of leader. After each of its 300 actions it works out from the log alone that each sleeper fits, and at the end everything must be served. All of 4 seeds failed on the old code. On the first version of the fix 4 of 16 failed, and then none of 40. It has no patches or drafts, and the simulator's other runs do not make this check.

`TailChargesTest` and `SealChargesTest` compare the planner's charges with what the real engine builds, for small writes and for large ones, patches, deletes and rewrites. 500 seeds of the second found no charge too low. It fails if the charge leaves out layers or large rows, and did not notice when we left out what patches add, which is counted twice.

[A whole restore](bugs/ROOM-6.md), and [entries that become a seal](bugs/ROOM-1.md), are still not weighed again.
