# Tails on full nodes

`prices` is to hold 15,000 writes a second on nodes that are 85% full, with 5 store writes for each 1,000. **It misses both.** [Performance](../docs/performance.md#small-writes) has the figures. This entry says why it first collapsed at 5,000, and how [merging flushes](#merging-flushes) ended that.

## How we knew

At a quarter of box size, a third of the rate was saved, but memory had risen to 94%. At the full rate 28% of the writes were not saved in time, and each was refused several times. We then ran a twelfth of the box, two nodes and 100 collections, at 420 writes a second, which stands for 5,000. A scratch build added up what the nodes held every ten seconds.

A node has about 26 MB between 85% and 94%, which is 260 KB for each collection. That is what its writes must pass through:

| a write of 2.5 rows is | and takes about |
| --- | --- |
| lines in the log | 0.8 KB |
| lines, tiny segments and layers in a copy's tail | 5 to 7 KB |
| flushed, with the rows that it hides | 2 KB |
| compacted | nothing |

A row of 1 KB takes 1.35 KB in a large segment and 3 KB in a small one, whose words are nearly all new to its dictionary.

## What went wrong

1. **Waste settled where tails had no room.** Compaction's price rose only from 90%, and tails have what is left below 94%. So they were flushed at their least size, about a dozen writes.
2. **From 94%, any pause flushed any tail.** A quiet collection then cost a job for each write.
3. **Compaction saw only dead rows.** They were about a quarter of what could be freed. The rest was small segments, patches and layers. Rewriting a collection's large segment left those, so while writes were refused, 100 collections got up to 18 such rewrites a second and memory stayed full. The run never recovered.

## What we tried

Each is a single run of about two minutes. The first was on a quiet machine. The others shared one with a load of over 100, so only their counts mean anything. The last three keep the changes of the third.

| | flushes a second, and their lines | once writes were refused | saved by the end |
| --- | --- | --- | --- |
| as it was | 32 to 45, of 7 to 10 KB | On the busy machine it never recovered. | 73% there |
| a fixed 3% of the node for tails, an earlier price, no flush at a pause | 9, of 38 KB | It recovered twice. | all |
| shares by age, an earlier price beside cramped tails, no flush at a pause | 13, of 17 KB | It never recovered. | 61% |
| a due rewrite takes the whole collection | 16, of 19 KB | It recovered once. | 84% |
| in its place, the whole collection is due once its small segments are worth it | 13, of 16 KB | It never recovered. | 59% |
| **both of those** | 16, of 19 KB | It recovered within ten seconds. | 99% |

The fixed share did well here, and it was not tried together with whole rewrites. We left it out because it lets tails into the writers' headroom, where every write needs a pass of the planner and nodes begin to shed shards. It deserves another trial.

*Shares by age* gives a tail that fills its share in *t* seconds the square root of 10/*t* shares. For a given room, sizes that follow the square root of the rate give the fewest flushes. Under Zipf's law over 1,200 collections, that is half as many as with equal sizes. It was not timed alone.

**A wrong guess:** that the refusals came from charging new entries at twenty times their lines. The nodes' own count was 95% too.

## The roofline

With 260 KB a collection and 2 KB a write, a collection of 2 MB must be rewritten about every 250 writes, even if tails took nothing. That is 4 uploads for 1,000 writes, and as many flushes. The best use of the skew would halve both. So 5 store writes are about the least that these sizes allow, and the last trial made about 90.

A rewrite takes a worker about 45 ms, so compaction itself would need only 3 cores at 15,000 writes a second. What limits the rate is the number of jobs, each of which costs the planner several passes and each copy an open. Two changes could take most of them away:

- A flush could be merged into the collection's segment by the job that builds it, with no small segment between.
- A copy could scan its tail's few rows and not index them, so that a write took 1 KB there.

## Merging flushes

We built the first. A flush may now name the collection's segments as inputs, and its job compacts them together with the entries. It replaced the whole rewrite of the table above, which needed a flush first.

One rule keeps it right: it must take every entry that a seal in current has overtaken. Otherwise that seal's patches are settled without the rows that they patch, and the simulator finds them lost (`TailMergeTest`).

Merging alone did not help. At a sixth of box size it collapsed as before, in a loop of three steps. A refusal made every compaction due. Those took the segments, so flushes could not merge. And with no room left every tail was due, however small. Each step got its own cure:

- Writers get `backlog` at 94% while flushes are getting through, so tails never set off `no_room`.
- A merge reads segments that are taken as context.
- With no room left, a tail is due only at half of its node's mean size.

The rest is the price of a write, which decides how often a collection is rewritten. These are single runs of an eighth of box size, on a machine with a load of 200. The first stands for 12,000 writes a second, and the others for 10,000. Each keeps the changes above it.

| | a write's charge in a tail | tails' share of a node | writes in a merge | a merge's CPU |
| --- | --- | --- | --- | --- |
| merging, with a patched row's terms taken from its old index | 5.1 KB | 5.2% | 63 | 32 ms |
| a lower charge for a small object's heap | 3.3 KB | 4.6% | 95 | 36 ms |
| text indexes without guides, and no hashing of a few indexes' terms | 3.2 KB | 6.8% | 140 | 25 ms |

An object of 3 KB was charged 15 KB for its heap, where an open one takes under 500 bytes before its columns are read. It is now charged 3 KB and a quarter of its length.

Guides were 28% of a merge's profile, for a segment that lives for 20 s and answers about ten queries. Leaving them out also made the rows about 4% smaller, and that is most of the third line's gain. So **the same rows fill about 84% of a node once they have been merged**, where they filled 87% with guides. A collection that then goes idle keeps the quick index until it is compacted.

These went in at the same time, and were not timed alone:

- A summary was rebuilt once a minute for any collection whose segments were new. It now also needs half as many bytes written as the rows have.
- A node built 200 lengths a second to replace high estimates. It now builds a tail once that tail's estimate takes its share of the free room.
- A tail's parts skip the sizes that only the planner reads, which were a tenth of a build.
- The planner's turns are spaced from 1,500 writes a second, not 5,000.

**A wrong guess:** that merges waited for room to pass through the nodes. They waited for the worker, which allowed each sixteen times its input and so ran two at a time.

## What limits it now

The machine does. In one run at 8,000 writes a second, before the third line above, 25 of its 32 cores were busy:

| | cores |
| --- | --- |
| nodes: building lengths | 3.4 |
| nodes: the link's thread, which does the bookkeeping of those builds | 3.5 |
| nodes: HTTP and searches | 4.0 |
| nodes: compilers, collectors and loading | 2.9 |
| workers | 4.5 |
| coordinators, of which the planner took 0.55 | 3.1 |
| the generator | 2.3 |

When the host took 5.6 cores away, the same rate collapsed, and did not recover within a minute. With all three lines, on a quiet host, 8,000 passed every guard on 20.5 cores, and 5,000 on 16.9. At that slope 15,000 would need 29.

Each search finds a few new writes, and has them built first. That is a segment, its indexes, a layer and six hand-overs between threads, 3,000 times a second. No part of its profile is over a tenth. To hold 15,000 a second on this machine with any margin, searches would probably have to read the newest lines without a build, which is the second change above.
