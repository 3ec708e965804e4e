# Patches and revisions

## The problem

A price feed had to send whole rows, so it had to read them first, and two such feeds lose each other's updates. A patch must be ordered by the catalog and need no read. But a worker that seals it does not have the row, and a search must find the row by its old words and its new price at once, no slower than before.

## Options

Only the third was built. The others were reasoned about.

1. **The worker reads the row, and submits a whole one if nothing came between.** The catalog knows no ids, so "nothing" would mean no seal at all, and a busy collection would never let a patch in.
2. **Searches overlay the patch on the row.** Each filter, sort, facet and text match would need a second path, and every search would pay for it.
3. **The patch is saved as it is, and each node carries it out when it opens the version.** It has the row at hand, and builds the outcome into a small segment of its own. The search code knows nothing of patches. A compaction that sees all rows of the shard stores the outcome.

One class, `RowHistory`, replays the writes of an id for nodes and compactions alike. A whole row with a revision is stored as a row, and costs a node no build: the replay only decides which stored row is live.

## What made it hard

**A compaction without context cannot drop anything.** Say it has a row from seal 5 and another from seal 9, and a segment outside it has a patch with a revision from seal 7. Whether that revision counts depends on whether the row existed at 7. So while current has any edit, such a compaction keeps all of an id's writes as one list. The planner says so in the build rules. Collections without edits pay nothing.

The alternative was to record a patch's revision even if there is no row, which makes the last revision a plain maximum. But a patch that overtakes its row's creation would then lose the row. Giving every compaction its context would download the whole shard for each join of a few small seals.

**Forgetting a deleted row's revision must not change any answer.** If a compaction simply dropped old tombstones, a late write that was ignored at one version would take effect at the next, and only on nodes that worked it out afresh. So both times are in the data. A write with a revision carries its upload epoch, a settled tombstone carries the epoch of its compaction, and the revision counts only against writes from at most a day later. The tombstone is dropped only once the compaction has read a write from two days later, after which none can come that it would stop. A collection that takes no more such writes keeps its tombstones, but makes no new ones either.

I got the clock wrong at first. It was the upload epoch itself, which a restore moves up by billions, so a restore aged out every deleted row's revision, and replaying a feed brought the rows back. An independent checker found it. The catalog now counts the epochs that restores skip, and edits are dated without them. `BackupTest` has the case.

**A node's own segments must be built once, and be few.** They pass from slice to slice, where their rows count as settled, so a hot row's history is not replayed from its start. Eight of a size are joined. I first meant to tie each to the stored segment with the patch, but that rebuilds them at every minor compaction, and loses them when that segment's entry is dropped.

**A node that skips versions may never see a delete.** A stored row is safe, since its tombstone stays while any segment holds the id. A patched row is in no segment. So each of a node's own segments remembers the pieces that hold its rows' oldest writes, and its ids are visited again when one of those goes.

**Hidden is no longer for ever.** A compaction may settle an id whose live row is in a segment that it does not replace, and so hides that row. If that version is abandoned, the row must be shown again.

I found these five by reasoning before writing the code. `EditsTest` has a case for the last four, and `AgainstModelTest` mixes edits with every kind of change, with skipped versions, abandoned compactions and compactions behind a seal. It passed 140 seeds, 60 of them with edits.

## Deleting by filter

A tombstone that holds the filter itself would be exact and have no limit. But it would belong to every shard and no id, and could go only when every older segment had been rewritten. Instead the node searches for the ids and saves one delete for each, with the filter as its condition. A row that stops matching before the change has its turn stays. The price is a write's limit of 200,000 rows.

## What it costs

`tidemark bench feed` on 92,331 grocery products with 256 writers, with and without `--patches`, on 8 cores of a busy machine:

| | whole rows, 3 runs | patches, 5 runs |
| --- | --- | --- |
| writes a CPU-second | 2,851 (2,771 to 3,120) | 2,325 (1,793 to 3,770) |
| nodes' CPU for a write | 122 µs (119 to 126) | 182 µs (124 to 320) |
| freshness, p99 | 115 ms (74 to 123) | 244 ms (193 to 371) |

A patch costs 1.2 times a whole row at the median, and 1.6 in the worst run. It is later by the time that each node takes to replay and build it. In a profile that was half of a node's Java time, with no single cause. I did not time searches beside patches: they run the same code over a few more small segments.

### The tail, and searches

A log of slow opens showed where freshness went. Any compaction made a node look up all the 10,000 to 20,000 rows that it had patched, since each of its segments had an anchor in every group of shards. Now only the shards of a lost anchor are visited. And a small seal was opened on the node's control loop, although it could set off a join of 8,000 patched rows, which took 50 ms. Those opens now go to another thread. The two were timed only together.

The same feed, with `--searches 100`, on a quiet machine. Four clusters ran at once, on 8 cores each, three times, for 15 s after 20 s of warm-up.

| | whole rows | patches before | patches now | and joining dead rows later |
| --- | --- | --- | --- | --- |
| writes a CPU-second | 3,341, 4,316, 4,151 | 2,749, 3,487, 3,282 | 2,598, 3,534, 3,253 | 2,663, 3,504, 3,183 |
| freshness p50, ms | 27, 23, 23 | 45, 34, 39 | 45, 36, 38 | 45, 37, 39 |
| freshness p99, ms | 96, 56, 58 | 136, 105, 117 | 114, 101, 87 | 119, 85, 95 |
| search p50, ms | 2.3, 1.9, 2.0 | 2.2, 1.7, 1.8 | 2.2, 1.7, 1.8 | 2.1, 1.7, 1.9 |
| search p99, ms | 10.5, 8.3, 8.8 | 11.0, 9.6, 9.5 | 14.1, 9.6, 9.8 | 11.6, 8.8, 10.0 |

A patch costs 1.22 to 1.29 times a whole row, and did before: the run of 1.6 was on a busy machine. The changes gain only in the tail, which is a few of 300 samples a run. Searches are no slower at the median, and 1 to 4 ms slower at p99. The last column rebuilt a node's segment when seven eighths of it were dead, not half. It gained nothing, and was not kept. What is left is that each node reads, changes and indexes every patched row before it can serve it.

## In the simulator

Model rows gained patches and revisions. The checker applies each write to the row before it, in the log's order. The model engine instead replays what its segments hold, and joins and settles as `RowMerge` does, so the two agree only if the planner gives each job the right context. A patched row's digest depends on all its writes and their order.

Seeds 0 to 2,799 of `tidemark simulate --patches` had no wrong answer. Seed 2494 missed promise 5, with shards moving to and fro between two nodes while a third lacked room. Two mutants are caught within three seeds. A third, which never tells jobs that there are edits, **passed 1,000 seeds**. It needs a compaction of two writes of an id that leaves out a revised one between them, which random runs seem not to reach.

## Room for a patch of large rows

A patch was given room by its collection's average row. On a node of 32 MiB with 40 rows of 450 KB among 20,000 tiny ones, a patch of the 40 was acknowledged, although their copies could never fit. The catalog knows no ids, so only a bound can help.

| option | why not |
| --- | --- |
| The largest row for every patch. | One row of 1 MiB would ask 2 GiB for a batch of 1,000. |
| The sizes' variance. | Its bound grows with the root of the collection's rows. |
| **Each segment counts its rows of 8 KiB or more by powers of two, and a batch is taken to meet the largest.** | Chosen. Usual collections have no such rows, and neither store nor pay anything. |

The first two were only reasoned about. That patch now gets `no_room`, and is served in batches of five. Smaller rows, and those in segments of 0.3.0, still count by their average, so a batch that picks the largest of them on a nearly full node can still be saved and not fit. [It then waits for that room](headroom.md#whatever-is-refused-is-demand).

## Not charged

A patched row is on each node twice until a compaction settles it, and the ledger knows only the stored one. Objects of over 64 KiB are mapped from an unlinked file, and rows are built 2 MiB at a time, so no patch can fill a node's heap.

While an analyzer rolls, a patched row has the new one as soon as its node has heard of it, so two nodes may differ on it for a moment.
