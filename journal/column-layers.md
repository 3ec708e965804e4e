# Patches in layers over a column

## The problem

A copy carried out a patch by building its whole row into a small segment, indexing that, and hiding the stored row. A new price thus cost the row's texts and vectors, and as much memory again. With 500,000 rows, `tidemark bench patches` found 1,344 to 1,866 µs of all servers' CPU for a patch at only 2,000 a second.

Every search works on a column's ordinals, which are dense and in the order of their values. A filter is a range of them, its count is a subtraction, and a sort walks their lists. A patch brings values that have no ordinal. That, and not the storage, is the hard part.

## Options

Only the last was built. The others were ruled out by reasoning.

| option | why not |
| --- | --- |
| Update in place | It tears versions. |
| Write the column again on the node | Searches would pay nothing, but one patch would need room for a whole column, so it could have no charge of its own. |
| A map from row to value | A count, a sorted page or a facet would read every patched row, where it now reads none. |
| Search the patched rows as another segment | Each text would be matched once for each layer. |
| Layers that are small columns | Chosen. |

Three things keep the cheap searches cheap:

- Each value of a layer keeps its place in the stored column, so stored and patched rows share ranks. Only two new values that fall in the same gap are compared as bytes.
- Each layer has a sorted list of the ordinals that it replaced, so a filter's count stays a few binary searches.
- A mask is made for each layer as for the stored column, and is spread over the segment's rows with `Long.expand`.

A layer also has each row's last seal and revision, and counts as a settled write. So a new patch reads no earlier one, even if those were ignored.

Layers are objects that the node charges, pins and frees like any other. A batch touches nearly every segment, so all segments' newest layers share one object of up to 64 KB. A segment's own have up to 60 KB, up to 2 MB, and more. A merge that finds no room is put off.

## Measurements

On a quiet machine of 32 cores, `51c9f8e1` and the new code took turns, three times each. The new code also had [patch segments](pruning-patches.md). Runs were short: 18 s of warm-up and 12 timed, and 10 and 8 for the old code. No answer was wrong.

| | rows | patches a second | CPU for one, µs | freshness p99, ms |
| --- | --- | --- | --- | --- |
| whole rows | 500,000 | 2,000 | 1,866; 1,344; 1,581 | 90; 55; 87 |
| layers | 500,000 | 20,000 | 275; 263; 287 | 119; 129; 105 |
| layers | 5 million | 20,000 | 223; 254 | 115; 166 |

The rates differ, so the first line also has more of the servers' fixed cost. The third large run, and all their steps with searches beside patches, fell to the run's time limit: loading took nearly twice as long as guessed. The aims were 150 µs and 100 ms, and these runs miss both.

A later run with a million rows, on a busy machine, was traced by thread after about a minute of patches. Of 4.6 cores, the nodes' opens took 2.2 and their collectors 0.6. Compilers had taken 0.8 earlier in the same step, so the short runs probably count some of that. That machine did not keep up: writes were pushed back, and freshness p99 was 17 s. So its figure for searches beside patches means nothing, and the cluster has none yet.

In one process, on a machine with several times more work than cores, 2 million rows in 16 segments took 200,000 patches. Layers took 21 bytes for each, and a copy opened them from nothing at 7 to 10 µs each. The engine's CPU for a search, over that without patches, was:

| search | ratio |
| --- | --- |
| a word, reading no patched field | 1.04 |
| a word, in stock, in a range of prices, by price | 1.23 |
| a `query`, in stock | 1.41 |
| all rows in stock, by price; also in a range of prices | 1.56; 1.50 |
| the same in one category, with a facet | 1.85 |

The aim was 1.2. The profile has no one cause: each of three layers costs its own binary searches, and its own pass over each block's rows.

## Each later change

Times on that machine varied by half, so these are shares of the profile of an open, or counts.

| change | before | after |
| --- | --- | --- |
| A join of tail parts visits no id again, and scattered ids are found by plain binary search. The two were measured together. | 40% finding ids | 26% |
| A value that a patch repeats gets no cell. | 25 bytes held and 682 written for a patch | 21 and 579 |
| A bound on a segment's rows replaces measuring a row against the limit of 1 MiB. | 12 to 16% | not measured |
| A tail part without rows gets no indexes. | not measured | |

## What is left

- A patch is carried out at least twice on each copy: in the tail, and again when its flush becomes a base. It is several times dearer in the tail, where each id is a run of cache misses. Searching for a batch's ids in step would overlap them.
- One thread opens a replica's lengths, which bounds one collection's rate.
- A segment with many patches could take a whole private column in place of its largest layer.
