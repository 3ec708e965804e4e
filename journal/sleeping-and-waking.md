# Sleeping and waking

**Problem.** Every copy had to be in memory. Of 1,200 collections that nobody searched, 388 got `no_room`. [The manual](../docs/on-demand.md) says what was built. The options below were weighed by reasoning unless a run is named: only one of each was built.

## What a sleeper is

| option | verdict |
| --- | --- |
| It keeps its placement, with inactive copies, as an evicted draft does. | Every node would still be told of each sleeper, and a lost node would cause 30,000 repairs. |
| It has no placement. | Chosen. Falling asleep is one record that has all copies leave, so the barrier and the end of a move free it unchanged. Waking is one record too, and a failover loses nothing but the callers. |

An awake copy's share is worked out as any other's. Only the ledger counts it as optional, with its saved writes, loaded or not. Counting just what was loaded, as for drafts, would give a wake's room away while its victims were still being freed.

A wake is placed on the promoting thread. The adviser answers at ticks of 100 ms, which is the whole target for a wake from a node's disk. An on-demand collection is never moved for room: one that outgrows its nodes sleeps, and the next search places it afresh.

## The room to wake in

| option | verdict |
| --- | --- |
| Each sleeper has home nodes, whose lines it lowers. | Homes would have to be moved as nodes fill, drain and fail, for every sleeper. |
| Each kept write checks that the largest sleeper still fits somewhere. | Kept bytes also grow by moves, rewrites, publishes and tails, and each would need the check. |
| One room, on a few nodes, into which any one sleeper fits. | Chosen. It lowers the lines that all of those already ask. Planning it looks at the largest collection of each kind, and at those that must be split. |

A promise to wake must outlive the packing that made it. So it splits greedily in one fixed order of the nodes, in which more room never makes a packing fail, and a wake falls back on that order.

## Whom to put to sleep

Plain LRU loses everything to one sweep. A decayed count resists sweeps, but with a half-life of five minutes, a collection that was searched each second outranks a new one for 44 minutes after its last search. LRU-2 needs two times for each collection, and one that is woken twice outranks all that have gone quiet. The uses come from the heat that nodes already report.

A sweep of many searches at once needed one more rule, since wakes hold their room and the busy collections are then the only victims left. Once wakes hold a tenth of a node, the next waits for their room. `SleepTest` sweeps 40 collections through room for three, one by one and then all at once, and none of six busy ones is moved.

Rank alone ignores size. In a small run of `bench tenants`, 36 large collections that had been searched two to four times held 523 of 750 MB, while 399 active small ones slept. So idle collections now go in the order of their bytes times the age of their rank, which `SleepTest` checks. Those in use still go by rank, since a repeated sweep of tiny collections would otherwise displace a large and busy one.

At [full size](many-collections.md#at-full-size) that order failed in two ways, and each now has a script in `SleepTest`.

- A large collection that was searched once a minute counted as in use for 30 s after each search, and hundreds of small ones slept for it. Being in use now takes two searches within 30 s, or one within 3 s.
- A sweep's tiniest collections stayed, and displaced larger ones that were searched every minute. Those with at most one search in ten minutes now go first, by age alone. So the script for size now searches each collection twice.

## Going on without a node

Drafts without room already made their changes current in the catalog alone, but took a compaction's output unread, and were all visited at each tick. `Unloaded` now serves sleepers, such drafts, and collections that have no copy ([TAIL-13](bugs/TAIL-13.md)), within the collection's own pass.

Reading back is a job of its own. A flag on the job that builds would save a round trip, but a collection can fall asleep while that job runs, and a new leader would not know which outputs had been read. The job checks checksums. It does not have the engine open the output, as a load would.

The count of what has come in unseen is in the catalog. While it was soft state, a new leader counted everything as unseen, which would rewrite every sleeper at each failover.

An own engine's changes are not taken unseen. A seal that its engine refuses could then never be withdrawn, and a bad compaction would have destroyed its inputs.

## What the simulator found

- A collection in memory was refused for ever on two nodes, since a sleeper's whole copy was promised on one of them. Halves on both would have left the room. Plans now leave refused writes their room where they can.
- A split collection slept and woke several times a second, and never served. The adviser moved its shards apart by zone, onto a node where its own bytes were in no sum. It then no longer fitted there.
- A sleeper stayed `blocked` for an object that the store had again, since only a node's load clears a loss. A loss now wakes it.
- A copy that was wanted again while a search still pinned its slices never got its tail. Its assignment had not changed, so none was sent, and the tail waited for one. A move that goes back could do the same.
- A dropped collection stayed among a node's candidates for sleep.

A model that tested real processes found that a wake stayed for 37 s on a node that could not reach the store, beside two empty ones. It now moves at the first stall, and later wakes avoid that node for a minute. It also found two broken promises. An own engine's wake ended without its seals at any trouble with a load, and answered with no rows while the store was down. And a rebuild could grow an awake collection's largest segment, and so its slot, until it could not wake again.

Two cells of real processes took writes and searches of 48 sleepers through every node, while each cell's leader and then a node were killed. None of 2,329 answers was wrong, and no search was refused until the node died. Then five timed out. The simulator shows the likely cause in one cell too: a dead entry pins its collections' other copies for 20 s, so putting those to sleep frees nothing until then.

The Spin model was written after the code, and found nothing new.
