# Drafts are collections, and a publish is a seal

## The problem

Users could not replace all rows at one instant, change fields or shards, or undo a feed. The hard case is a change of shards while writes go on: placement, slices, the ledger and the barrier all count in shards, and a collection had one number of them for life.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| A name is an alias for one of several collections, and a publish moves it. | Every status, token, metric and cell would have to resolve the alias, and each entry would switch when it heard. A rollback would be a second whole collection in the ledger, however little differs. |
| The collection takes over the draft's placement, and its version becomes current at once. | Current would precede its loading, so a confirmed search would wait for a cold open and could be refused. |
| Widen the placement with empty shards, publish, and narrow it again. | A version's views would change under one number, and each copy would open from cold twice. |
| Several lines of versions inside one collection's state. | Each part of the planner and keeper would need a loop over lines. |
| **A draft is an ordinary collection under a name that no user can give. A publish or rollback is one waiting seal that replaces all pieces.** | Chosen. |

## How it works

The seal opens an *edition*. It clears whatever waits, enters a next alone, and carries its own definition. While it loads, a copy of shards S holds the same share of the new shards (`ShardSet.scaled`), and the promotion rewrites the placement by that function. Routes that are still pinned keep naming the old shards. Segments get new ids, so nothing that was worked out for one edition is used for another, while their objects are the same and are not loaded again. That costs one cold open of each copy.

A draft is placed beside its collection, so the publish finds its objects resident. It books what it holds and nothing as saved, so it never gets a write refused.

Rows keep their seal numbers through a copy, and a draft's numbers start above its collection's. So a followed write comes after the copied rows whenever it is converted. A conversion is a fold of waiting seals, which the catalog already had: one for each old shard, and one for each run of followed writes.

A draft under 200 writes a second always has a tail left to convert. Carrying that tail into the collection would have let a conversion fail after the publish was acknowledged. Instead the planner waits for a moment with no tail, or else holds new writes back for one job. They are then built again for the new edition.

A source's position is a map in the same record as the rows. A duplicate is a refusal inside the cluster, because a refused shared seal is already tried again one write at a time. The node turns it into a success.

## What failed

The simulator's checker keeps its own rows for each draft and checkpoint. It found no wrong answer, and four other faults. `DraftsTest` keeps a seed for each.

- A node whose last copy left was released while a route from before the reshard still named it (seed 241).
- An edition whose index the store had lost waited for ever, since no job ran during a publish. Such an index is now rebuilt in place.
- Each rebuilt index then made the edition another change, which lost its room and began a load of 4 GB afresh (seed 107).
- A draft gave way on one node, came back because the claim now lacked room only on another, and so on within one turn of the planner (seed 298). I first took that for a slow machine. It now stays away until the claim has its room everywhere.

On real processes, a call that waited 5 s for a draft outlasted the 4 s after which a node tries another coordinator, and never got its answer. It waits 2.5 s.

At first a draft that differed only by an analyzer shared the segments and rebuilt their indexes. It could then be published half rebuilt, so it is converted like any other.

After those fixes, seeds 290 to 1,389 of `tidemark simulate --drafts` passed. Two short chaos runs, one with two cells, made 27 publishes and 13 rollbacks, and kept every promise.

## Figures

`tidemark bench reshard`: a million rows go from 16 to 64 shards under 200 writes and 2,000 searches a second. "During" runs from making the draft until 5 s after the publish. The rollback is of 1,000 deletes, without load, and is the slowest of three.

| machine | draft served | publish served | freshness p99 before, during | rollback served |
| --- | --- | --- | --- | --- |
| quiet, 32 cores | 3.3 s | 200 ms | 35, 181 ms | 53 ms |
| the same | 3.0 s | 134 ms | 43, 114 ms | 54 ms |
| the same | 2.8 s | 103 ms | 73, 84 ms | 47 ms |
| shared, load 50 to 120 on 32 cores | 4.4 s | 261 ms | 97, 227 ms | 63 ms |
| the same | 5.5 s | 416 ms | 151, 412 ms | 55 ms |

No search was refused and no answer was wrong. The slowest saves fall in the second of the publish and are nearly as slow as the slowest freshness, so most of the pause is the hold and the rebuilding of held writes, and not the cold open.

The aim was a freshness p99 within twice its usual, and four of these five runs miss it. The copy is over so soon that a pause of 100 to 200 ms is more than a hundredth of the 8 s that are measured.

### Shortening the pause

Each step was timed on the quiet machine, the first two with a log of each event. Other work on writes and imports landed between them, so no row shows its step alone. It also made the usual freshness better and the copy shorter, and both make the aim harder.

| step | freshness p99 before, during | slowest write |
| --- | --- | --- |
| The gathered writes are converted before the hold, and a refused group is built again at once. | 33, 125; 31, 71 ms | 188, 113 ms |
| Small conversions stay in the log, and the writes behind a refused group start over with it. | 34, 48; 28, 81; 28, 98 ms | 75, 124, 123 ms |
| A publish waits up to 500 ms for a gap, and holds writes only if none comes. | 35, 91; 24, 59; 28, 70 ms | 110, 85, 104 ms |

**The aim is still missed**: the last three runs have 2.4 to 2.6 times the usual, where the first runs of this entry had up to 5.2. No search was refused, no answer was wrong, and rollbacks took 45 to 53 ms. The last step's gain is within the noise.

I expected the cold open to be a large part of the pause. It takes about 8 ms. In the second step the hold took 12 to 56 ms, and the edition 31 to 59 ms to become current, against 5 to 10 for a usual version. Much of that is probably code that runs for the first time.

The publish is no longer the only cause. While the rows are copied, and before any publish, the median rises from about 10 ms to 22 to 34, and the slowest write of a second takes 54 to 104 ms, which alone is about the limit. Four jobs then run in the workers that also build the seals, and the store, the nodes' caches and the log share one disk. Which of these matters was not measured.

### One job at a time

These are single runs of 0.4.0 on virtual machines of 8 cores, after 45 or 60 s of warm-up, with nodes under half full. The machines' speeds differ by up to three times. Those on one machine had 400 searches a second.

| machines | copying jobs | draft served | freshness p99 before, during | times |
| --- | --- | --- | --- | --- |
| three, with two for nodes | 4 | 2.2 s | 21, 63 ms | 3.0 |
| the same | 1 | 5.6 s | 18, 53 ms | 2.95 |
| one fast, with files on its disk | 1 | 4.5 s | 7.1, 38 ms | 5.4 |
| one slow, with files in memory | 1 | 8.6 s | 28, 69 ms | 2.5 |
| another slow one, the same | 4 | 5.1 s | 44, 381 ms | 8.8 |

A run at 89% memory with all four nodes on one machine overloaded it, and had 209 and 1,516 ms.

**The aim is missed in all of them,** and the limit of four jobs stays. One job only spares a machine that is short of cores, and makes the copy more than twice as long.

The slowest twentieth of writes spend their extra time in the log's commit, the planner's queue and the network. That is so with no disk too, which points at the cores that these share with the copy. The median is highest in the copy's first second, which fits code that runs for the first time; we did not profile it. On the fast machine twice the usual p99 is 14 ms, and every second of the copy and the publish had a slower write. So a quicker usual write makes this aim harder.

## A trial as a user

- A field that was added to the collection after a following draft had been made went at the publish, with its acknowledged values. A draft now remembers which fields it was made without, and the publish is refused if it lacks any other. Adding the field to the draft too was rejected by reasoning: a draft that is blocked while it opens could not take it.
- `tidemark publish` of a draft that cannot be converted said only that no node had answered. The node repeated the `unavailable` call for as long as the command waited. That refusal is now `backlog`, which reaches the caller.
- A publish or rollback ignored `Tidemark-Source`, and now refuses it.

## Left as it is

- The planner counts a segment that a draft shares with its collection for both. Nodes hold it once.
- A conversion holds the ids of one old shard on the worker's heap.
- A checkpoint keeps its logged seals in the catalog, outside the bound on the log's bytes.
- A draft follows seals only. If an opaque collection's pipeline removes rows by a compaction, the draft keeps them.
