> Partly overtaken by [Searching twice](searching-twice.md): the limit is now 128 KB.
> Partly overtaken by [Emptying the log of 12,000 collections](emptying-the-log.md) and [The path of a small seal](the-path-of-a-small-seal.md): the bound, the store writes and the figures.

# Small seals in the log

## The problem

A one-row write paid as a large segment does: an upload before anything else could begin, and a file of its own. It was fresh in 27 ms at box size, and in 52 on the slow store. `feed` took 273 writes per CPU-second from 16 writers, and 1,527 from 256.

The targets were 5 ms at p50 and 15 at p99, 2,000 and 12,000 writes per CPU-second, and 0.1 store writes a seal. **The store is now off the path, and the targets are missed.**

## The roofline

Measured on an idle 32-core virtual machine, three times, with `verify/trial/floor.py` of 7ee9dd83:

| | µs |
| --- | --- |
| a write and `fdatasync` of 2 KB, 64 KB, 1 MB | 140 to 223, 187 to 208, 916 to 1,175 |
| one hop over loopback, with its wake-up | 50 to 52 |

The worker's own stages, as means on a busy machine: one row is parsed in 0.06 ms and built in 0.35. Ten thousand are parsed in 6.4, built in 33 and uploaded in 7.5, in four parts at once.

| | a small seal needs | it has | a bulk seal needs | it has |
| --- | --- | --- | --- | --- |
| syncs in series | 1 | 2 commits | 2 in the store, and 1 | those, and 2 commits |
| log entries | 1 | 2.1 to 2.4 | 1 | 9.4, with its compactions |
| hops until a search has it | 10 | 14, by reading | 10, and the store twice | 4 more than a small one, to be admitted |
| wake-ups, all processes | a few dozen | 92 to 99 | | 445 to 482 for 7,000 rows |
| bytes through the log | 2 KB | that, on three disks | its names | the same |
| time | 0.2 + 0.5 + 0.4 = **1.1 ms** | 8.4 to 11 ms | about 50 ms at today's build speed | 66 to 82 ms for 7,000 rows |

Cycles were not counted. CPU time is below.

So neither the disk nor the network explains a small seal's time. A commit took 2.4 to 4.3 ms on the busy machine, where its sync and two hops need 0.3.

## In the log, or uploaded first

An object may carry its bytes (`StoredObject.logged`). They then go wherever the record goes, so the log entry, snapshots, backups, commands to nodes and compaction jobs needed no new field. The compaction that replaces the segment is its upload.

The other design was a table of waiting bytes beside the catalog, with a job that uploads them and a record that says so. It would repeat no bytes in a snapshot, where ours repeats them for each retained version. But it needs its own delivery, its own backup and one more record. It was not built.

One writer, who waits for each write and searches for it, with `up`'s processes on eight cores. Each cell is the median freshness in ms of three runs, after 22 s of warm-up. The variants ran side by side, from 7ee9dd83, with `verify/trial/all.sh sizes`.

| JSON | uploaded first | in the log | built on the node, in the log | coordinators' CPU ms, uploaded / logged |
| --- | --- | --- | --- | --- |
| 1 row | 13.4, 11.6, 14.4 | 8.4, 11.0, 8.7 | 7.2, 7.9, 7.9 | 17 / 15 |
| 25 KB, 200 rows | 15.9, 14.5, 18.3 | 12.8, 13.4, 13.1 | 9.9, 10.5, 11.5 | 19 / 19 |
| 57 KB | 23.2, 22.1, 22.2 | 17.9, 20.7, 19.2 | 17.3, 17.8, 19.2 | 23 / 27 |
| 229 KB | 39.6, 34.3, 37.7 | 47.4, 37.5, 40.8 | 37.3, 36.1, 37.1 | 22 / 60 |
| 893 KB | 82, 70, 66 | 126, 127, 114 | 117, 120, 131 | 30 / 255 |
| slow store, 1 row | 32.9, 33.1, 38.9 | 8.2, 8.8, 9.4 | 7.7, 8.1, 7.8 | |
| slow store, 25 KB | 35.5, 37.4, 36.7 | 12.4, 13.5, 12.4 | 11.2, 11.6, 11.6 | |
| slow store, 229 KB | 75, 64, 66 | 36, 34, 32 | 37, 35, 32 | |

In the log, p99 was 22 to 30 ms for one row and 28 to 46 for 200, on either store. Uploaded to the slow store it was 87 to 137.

On a directory the gain turns between 57 and 229 KB. On the slow store the log still wins at 229 KB, but by then it doubles or triples the CPU of the coordinators, which a cell cannot add to. So the limit is 64 KB of JSON.

## Building on the node, or on a worker

The node saves two hops, and about 1 ms for a lone writer, or 2.6 for 200 rows. But each node then makes its own groups, and the build runs on a loop that serves searches. With many writers it cost more and was less fresh (next table). The worker stays. The node's version is `LocalSeals` in 7ee9dd83.

## Group commit

The 20 ms gap is gone. A seal starts at once unless one of its collection is on its way, and the next takes all that came meanwhile. That had been rejected because one slow upload would hold everybody up, and there is no upload now.

Wrong guess: that this alone would gather all writers. Those who wait for each answer split into two bands that take turns, since the next group leaves before the answered writers are back. So after a seal that answered several writes, the next waits for as many to return, but no longer than that seal took.

`bench feed` on the grocer's rows, with generator and cluster on eight cores, 22 s of warm-up and 6 s measured for each step. No run had a wrong row.

| | 16 writers: writes per CPU-second | fresh p50, ms | 256 writers: writes per CPU-second | fresh p50, ms |
| --- | --- | --- | --- | --- |
| **as kept** | 540, 600, 601 | 12.4, 11.5, 11.6 | 4,311, 2,969, 4,422 | 23, 25, 21 |
| uploaded first | 340, 380, 464 | 18.6, 16.6, 15.6 | 3,178, 2,648, 4,634 | 29, 28, 24 |
| no wait for the answered writers | 400, 484, 476 | 18.4, 15.3, 15.0 | 3,107, 3,652, 4,716 | 23, 21, 19 |
| built on the node | 314, 386, 422 | 23.7, 18.6, 18.4 | 3,176, 3,575, 4,140 | 33, 33, 28 |

With 16 writers, the log alone gains about half and the wait alone a quarter, and both also make writes fresher. With 256 the runs overlap, and neither is shown to gain anything. The wait may cost some throughput there: 12,300 to 13,900 writes a second, against 14,200 to 17,400.

## Receipts

In a profile of 256 writers, putting receipts in a tree was a third of the thread that applies the log. An epoch's receipts are now a table of longs, and a finished epoch is searched by interpolation. That was not timed alone.

At the rates above, twenty minutes of receipts could fill a coordinator's heap. Past 12 million, an epoch now takes only its share, which is 10,000 writes a second, and the rest get `backlog`.

## The bound

A cell's log holds 64 MiB of seals, and one collection 2 MiB. Past half, compaction is due. Past the whole, the worker uploads the seal first, so a store that is out refuses writers with no further rule. The sum counts current and the waiting changes. A superseded version that a cursor pins keeps its logged bytes too, and they are not counted. Nor is a node charged for those of shards that it does not serve.

`LoggedSealsTest` cuts the workers off from the store. It then kills every process and wipes the nodes, gives a coordinator an old disk, empties each coordinator's disk in turn, restores a backup elsewhere, and fills the log. Killing leaves the page cache, so that is not a power cut.

## Store writes

Counts on `up`, with compactions included:

| | store writes for each seal |
| --- | --- |
| one row at a time into one collection, 68 a second | 0.03 |
| 20 collections of 5,000 rows; a tenth of seals have 200 rows, and the rest up to 5 | 0.19 |
| the same with 30,000 rows | 0.28 |

In the last, the minor compactions that upload logged seals were 0.075. Nearly all the rest were the later splits and merges of those rows, which write a file for each group of shards. That is the compaction policy's to cut.

## What is left

After 75 s of warm-up, one run on the busy machine gave 817 and 4,983 writes per CPU-second. With 16 writers a write then cost 594 µs of coordinators, 474 of nodes and 156 of the worker. With 256 it cost 61, 100 and 40.

Profiles, on that machine:

- **Coordinators.** With 16 writers, over a third is the network loops and a fifth the log's writer, half of that in `fdatasync`. The planner is a seventh. The cost goes with entries and hand-offs, not with bytes. One entry for saved, next and current should about halve it.
- **Nodes.** Half is the HTTP and worker connections' loops, where each write wakes a thread twice. A third is commands, reports and opening slices.
- **The worker.** With 256 writers, compaction costs more than sealing.
- **The JIT** was up to a third of a role's CPU 50 s after the start, so all the short runs above understate a warm cluster.

A write of over 64 KB now asks the catalog before it is parsed. With its digest, that took 6.8 ms of a 10,000-row seal on the busy machine. Parsing meanwhile would hide most of it, and was not built.

Freshness at box size was not measured for this entry.
