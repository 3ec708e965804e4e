# Storing a patch at its own size

## The problem

A patch was stored as a step, and the first compaction that met it wrote its whole row. That hid the old row, whose segment was then rewritten too. In 0.5.0, 30,000 price patches of 1.35 MB made a worker read 27 GB. The planner also kept room for two whole rows for each patch, so `prices` [collapsed on full nodes](the-tail.md#on-full-nodes) at 600 writes a second.

The target was at most 2,000 bytes read and 500 written for a patch, beside a vector of 768.

## Options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Store vectors and often-patched columns as objects of their own, and replace a column. | Loading, backups, sweeps and repairs would all meet a new kind of object. The last option is within the target without it. |
| Keep the steps, and fold them into the rows at a share of their bytes. | At a fifth, a patch costs five times its step in writes alone, which is over 600 bytes with a revision and a condition. One hot row would have every index rebuilt again and again. |
| Collapse an id's steps without reading its row. | It is wrong in four ways, below. |
| **Keep the steps in segments of their own, and prune them against the rows' ids and columns.** | Chosen. |

A later patch of a field does not make an earlier one useless, unless the row is known:

1. A delete in another segment may lie between them. The first patch's revision is then the one that stays.
2. The later one is ignored if it would grow the row past 1 MiB.
3. A row returns its fields in the order that it got them. With revisions, which patch first gave a field depends on the row's own revision.
4. In a chain of compare-and-set patches, each outcome depends on the stored value. No prefix can go.

## The design

Every builder puts the ids that have nothing but column patches into *patch segments*. Those are merged in tiers of eight, which reads no row.

*Pruning* carries out all of an id's writes, and keeps the last patch to set, add or remove each field, and the last with a revision. What it keeps loses its condition. It reads the other segments by parts, so it fetches no vector. It is due once it could free a fifth of what it reads and as much as it writes, and sooner as a node fills.

I first meant to merge what is kept into one step. But a fold or a copy may have taken in just the first of two patches, and the merged step would then be stopped by its own revision. Keeping each step under its own number also left the stored format as it was.

*Folding* is the ordinary rewrite of a segment of rows, which is due once the pruned patches are a fifth of the rows. Rows with a vector of 768 never get there by price and stock. Small rows do, and are cheap to rewrite.

## What it costs

One collection of 20,000 rows in 8 shards, with a vector of 768 and two copies, took 400,000 patches of price or stock in batches of 500. So each row was patched twenty times. The bytes are all that a stand-in for S3 saw until the collection had settled, for each patch. Every row was then compared with the writer's own record, and none was wrong. These are single runs.

| bytes read / written | plain | with a revision and a compare-and-set | skewed ids |
| --- | --- | --- | --- |
| first version | 827 / 339 | 1,546 / 622 | 1,097 / 289 |
| reading by parts, and pruning pruned segments against each other | 562 / 219 | 1,126 / 441 | 237 / 96 |
| **and no graph in a patch segment** | **275 / 125** | **513 / 239** | **174 / 80** |
| a copy's size then, over that before: at most, and settled | 1.19, 1.04 | 1.30, 1.11 | 1.13, 1.05 |

Rows of 100 bytes without a vector, which are folded, cost 578 / 226 at the second line.

The first version counted the outputs of several prunings towards a fold, although they held the same ids, and so rewrote the vectors. That was mended together with the reading by parts, so their gains are not known apart. In the second, a patch segment of one shard got a vector index of the kind that has a graph, although none of its rows had a vector. It took about 500 bytes an id.

A worker's cache keeps a file for 30 s, and these feeds were fast. A slow one reads more: by the rule above, at most five times its steps' length for pruning, if a row's id and columns are under 256 bytes.

## The charge

A patch segment says what its layers can take, and a waiting one is given twice that. In a tail, a column patch is charged like any line of its length, until a copy has built it. A quota counts its stored bytes. An upsert may make a row, so it is charged and settled like a patch of text.

## On full nodes

`prices` ran with its real mix on three nodes of about 207 MiB that began 85% full, with 120 collections and 100 searches a second. Three such clusters shared 32 cores, and used about 24. The JVMs were cold, and a time limit ended each run before its report. So these are the writes saved in the first 41 s, in three runs each, with no verdict on freshness or answers.

| share of writes saved | 600 a second | 1,500 | 1,500, with a keener price |
| --- | --- | --- | --- |
| patch segments | 69%, 100%, 100% | 26%, 35%, 33% | 31%, 33%, 43% |
| and joining tiny ones, with a limit on a fold's price | 100%, 100%, 100% | 27%, 36%, 33% | 30%, 29%, 43% |

At 600 the second line rewrote 246 to 442 MB of rows in place of 560 to 682, for three times the jobs on patches. Some writes still needed a retry in two of its runs. The keener price raised what a rewrite may cost one step of the ledger earlier. It was not kept, and is in `9617309a`.

At 1,500 the cluster still collapses, but no longer from dead rows or patched ones. The segments of rows stayed at 82 to 86% of a node. Fresh segments took about 4%, tails 2 to 3%, patch segments 2% and layers 1%. Within that, the overhead of objects grew from 4.5% to 8%: tails are flushed at some fifteen writes, and a small object is charged up to six times its length. Once a write is refused, any waste is worth a rewrite, and the workers rewrote about a gigabyte of rows for 20,000 writes. I believe that this keeps them from the small jobs that would free the room, and did not test it.

## Counting ignored lines

Workers could count exactly, but only when they prune, which may be never. So copies count as they open a version, and the planner takes the highest count of each shard. A tail drops a line that a whole row replaces before it is built, and that line is not counted.
