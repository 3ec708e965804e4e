# Building on the disk

## The problem

A worker built each segment on its heap, and allowed sixteen bytes for each of its bytes. So 4 GiB made segments of 128 MiB, one at a time. To look ids up, a job fetched every other segment of its shards whole, and an index rebuild fetched every field.

**All but one run were on a machine with three to ten runnable threads for each core.** Wall times say little, and CPU times are high. One run at full size on another machine had not finished its import when it was stopped after 510 s. That host withheld 2,800 CPU-seconds beside the 4,000 that were used.

## What was built

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where does output go? | `SpillOutput` moves to a file without a name at 4 MiB, and is mapped to be read. | Writing through a mapping turns a full disk into a signal. Named files outlast a kill. |
| Columns | Stored values are sorted already, and are merged where they lie. | A hash table takes up to 100 bytes for a value of 8. |
| Text indexes | Old indexes and bounded runs of new text are merged a term at a time. | Turning old indexes back into rows took up to 18 bytes for a posting of 3. |
| Rows that wait | `RowBuffer` packs them once they are many. | A bound on a segment's rows would have to be in the compaction policy too, or it would merge what workers cut, for ever. |
| A text's words | Still a table on the heap, which is the worst case that is left. | A bound on it would let a merged segment come out larger than its inputs. |
| Checksums of blocks | They follow the object, and must add up to its checksum. A run of blocks is then an object of its own, so it is cached, resumed and verified like any other. | A sparse file gives zeros to a reader that strays. A part in its own buffer throws. |
| How small is a part? | A field's column, texts or vectors. | Single rows would cost a round trip each, unless the merge asked for them ahead. Not built. |
| Overlap | A long compaction holds its share of the heap only from its first row to its last segment. Others build while it fetches and uploads. | Rebuilds and conversions still hold theirs throughout. |
| Graphs | Lucene's concurrent builder, with a thread for each 10,000 vectors. Their links then depend on timing. | More jobs at once would need the heap for each. |

## What each change gains

"Before" is commit 03e0fddb, with [the fix of ordered compactions](bugs/ordered-compaction-never-started.md).

| change | measured by | before | after |
| --- | --- | --- | --- |
| building on the disk | `LargeBuildTest`'s `main`, for 512 MiB with a worker's collector: tiny rows, unique numbers, unique words, a hundred keywords a row | a heap of 16 GiB, by rule | each builds in 3 GiB |
| the same | 128 MiB with the serial collector | | products fit 200 MiB; unique words fit 420 and not 300 |
| merging in place | `bench storage`, µs of all threads for a row: compacting a large segment again | 5.0, 6.5 | 4.2 |
| the same | compacting 200 seals | 12.3, 12.7 | **14.0** |
| the same | building a seal | 14.7, 14.9 | 14.4, 15.5, 15.5 |
| parts | the share of `big` that a rebuild reads, at a thirty-second of its size, where few objects have 4 MiB | 0.27 | 0.20 |
| six threads for a graph | 60,000 vectors of 32: CPU-seconds; seconds | 44; 136 | 52; 100 |
| all | rows imported for each CPU-second in that small `big`, both run at once, one run | 4,670 | **4,460** |
| all | its compaction, MB/s | 8.5 | **6.6** |

The overlap and the parallel columns were not measured alone, since no core was idle. The last two rows, and the table below, are from before `PostingsMerge` had its bundles.

| `bench big built-in`, with a heap of 4 GiB | an eighth of the size, 84% full | 4 of its 32 shards at full size, 9% full |
| --- | --- | --- |
| the largest segment | 39 MiB | 414 MiB |
| bytes read for each that is compacted, against 1.5 | 1.06 | 0.99 |
| compaction, against 100 MB/s | **25 MB/s** | **15 MB/s** |
| the rebuild, and the share of all bytes that it read | 66 s, 0.34 | 75 s, 0.58 |
| the worker's memory beside its heap and files | 331 MiB | 353 MiB |
| the node's, beside what it mapped | 501 MiB | 468 MiB |
| a coordinator's | 328 MiB | 319 MiB |

The 0.58 probably includes summaries, which still read one segment whole.

The four shards ran again with bundles, at one or two runnable threads for each core. They compacted at **45 MB/s**, with 0.78 bytes read for each, as some were in the cache. The rebuild took 36 s and read 0.41. During the compaction and the rebuild, freshness p99 was 59 and 88 ms, and searches' 21 and 14. During the import they were **1,368** and **118**.

## The roofline

The link allows 1.1 GB/s for one object, and a node loads two replacements at a time, so neither is the limit. The worker's CPU is. It compacted 16 MB for each CPU-second, of which the engine's 4.2 µs for a row are about a third. So 100 MB/s needs six such cores, and 400 MB/s needs 25. A heap of 4 GiB builds two full segments at once, and a quarter of a build is on one thread: walking the ids, and sizing rows for patches. The guess was that this allows 100 to 200 MB/s. The calmer run kept only 2.5 cores busy, so the target is missed for want of parallel work, and not only of idle cores. Next would be to weigh a job by its opened inputs, so that more run at once, to size rows beside the build, and to profile the two thirds outside the engine.

## What failed

The first merge sent every term of every input through one priority queue. For 200 seals that took 42 to 45 µs a row. `bench storage` showed 4.7, since it counted only its own thread, and it now counts all. Analysing small inputs again took 20. Matching their terms by hashing, and merging the bundles, takes 14.

## Why small writes were slow

`big` now prints the stages of each step's slowest small write.

| step | the longest stage | cause |
| --- | --- | --- |
| the wide seal | `behind`: 1.6 of 1.9 s at a quarter of the size | Writes are served in order, so it waits for the whole seal to load. That was the 19 s at full size. Passing the seal would take away the meaning of `through` and `min_change`, so it stays. |
| other opaque steps | `build` 20 to 70 ms, and `load` about 100 | The worker and then the node read the file from a store with 30 ms to its first byte. Only tails avoid that. |
| an import | `behind`, and the first calls of new processes | The same order, behind batches of 12 MB. |
| a compaction or rebuild | `commit` and `queue` at the leader, up to 1.7 s | It shares the cores and the disk. None of these traces was mostly `behind`, `room` or `load`. In the calmest run p99 was 47 and 85 ms. |

Searches have no traces. The benchmark's engine answered one call at a time, so a search waited while it read a file in, and it now answers side by side. On the other machine p99 was still 40 to 130 ms, and worst while only the benchmark was uploading, which points to the shared cores. In the calmest built-in run it was 14 ms during the compaction and the rebuild.
