# Compacting large segments

## The problem

`bench big` compacted at 45 MB/s against a target of 100, with 2.5 cores busy. Replacing 2.5 times the free memory took 1.3 to 1.38 times one load, against 1.3.

**Every figure here is from a machine of 32 cores that other work shared, mostly at a load average of 90 to 170.** The one run at full size on a quiet machine was cut off after 15 minutes. Its script held the output back until the end, so it gave no figure, and whether its compaction finished is not known.

## What was serial

- A local cluster's worker is told that it has eight cores, and so has two slots. A job holds its slot while it fetches and uploads, so fewer than two built at a time.
- A heap of 4 GiB builds two full segments at once, so the rate is two segments for each build's longest chain. That chain was the text index, and then sizing the rows.

## What each change gains

A test program merged one segment of 511 MB of `LargeBuildTest`'s products with one seal, four times. The three builds ran side by side. From the same 130 seals, they wrote indexes with the same checksum.

| | seconds | CPU-seconds |
| --- | --- | --- |
| before | 12.8, 11.4, 11.3, 12.2 | 18.2, 16.8, 15.2, 15.9 |
| rows are sized beside the build, and a prefix list visits only the rows that repeat a term | 7.6, 8.2, 9.2, 8.5 | 15.1, 15.0, 15.5, 13.7 |
| postings are merged without an array of repeats by row | 7.0, 7.1, 6.7, 8.6 | 14.7, 13.6, 12.9, 15.4 |

The second row's changes were not timed apart. In profiles of a worker, sizing was 10% of the CPU, and prefix lists fell from 11% to about 4%. The last row's gain is within the noise.

`bench big` now gives its worker eight slots. With 46 MiB segments and two slots it compacted at 60 MB/s, and with all changes and 59 MiB segments at 76 MB/s, on a machine that was several times busier. The slots were not timed alone. The default stays, since more slots also give rebuilds more of the cores in every local cluster.

At a fifth of the size and 85% of memory, the rate was **85 MB/s**, or 31 MB for each of the worker's CPU-seconds. Four shards at full size, before the last change, gave 71 MB/s and segments of 409 MiB. What is left of the chain is the merge of postings, about a fifth of a job's CPU, and then `bytesByRow`, 7%. Both could be split by ranges of rows.

## Replacing 2.5 times the free memory

A worker reads each of a pipeline's files to verify it, and only then does the node read it. So the store sends twice the bytes, the one half after the other.

| size | one load | the replacement, over it | the store sent |
| --- | --- | --- | --- |
| an eighth | 2.2 s | 1.70 | 555 MB/s |
| an eighth | 15.6 s | 1.16 | 116 MB/s |
| half | 2.5 s | 2.45 | 1,327 MB/s |
| half | 15.8 s | 1.17 | 437 MB/s |

All downloads share one round, and 1.5 to 3.6 s come on top, however slow a load is. The slower case is new, and has about the 16 s that a load took in 0.5.0. At full size the quicker one would need 5 GB/s from SeaweedFS. By the code, changes that have room also wait up to 2 s for their lane to widen.

Nodes could download while the worker verifies. That was not built: the cache names a file without its checksum, so a refused change could leave a transfer that the corrected one then fails against.

## Small opaque writes

The worker now sends a verified file of up to 512 KiB to the nodes, as it does a job's output. Before, the traced writes of a calm step spent about 60 ms in `load`. The median write beside a slow replacement now takes 70 ms, with the pipeline's own upload. There is no like median from before.

## Filling a node in time

Batches of all shards are sealed, split by shard and then merged, which imported 65,000 rows a second, of the 78 million that a full node holds. `--by-shard` spares the split, and `--import-workers` shares the rest. Rows for each CPU-second are then not comparable, so `bench large` gives that figure.

## Withdrawn: sending small opaque files ahead

Commit 582ad078 had a worker send a pipeline's small files straight to their nodes, and the figures above were taken with it. An earlier bug's script then failed. It hides a compaction's output from the store for a few seconds. The node no longer noticed, so the compaction was served and its inputs were deleted while the store had neither. That safety is worth more than one read of the store, so the commit was reverted.
