# Tails on full nodes

`prices` is to hold 15,000 writes a second on nodes that are 85% full, with 5 store writes for each 1,000. **It misses both by far.** [Performance](../docs/performance.md#small-writes) has the figures. This entry says why.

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

A rewrite takes a worker about 45 ms, so compaction itself would need only 3 cores at 15,000 writes a second. What limits the rate is the number of jobs, each of which costs the planner several passes and each copy an open. Two changes would take most of them away, and neither was built:

- A flush could be merged into the collection's segment by the job that builds it, with no small segment between.
- A copy could scan its tail's few rows and not index them, so that a write took 1 KB there.
