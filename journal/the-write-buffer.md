# The write buffer

The engine has a write buffer that no copy uses yet, from commit 8b2cc572. Its answers are right. **It is not fast enough:** a write of `prices` costs about 96 µs where the aim is 50, and it has no charge yet. The writer's half should stay. The readers of whole rows should be replaced, as the last section says.

## The problem

A copy builds tiny segments and opens a slice for nearly every length of its tail. That is the largest cost of a price feed, and it makes a write's charge a guess: 9,800 bytes for lines of 467. A throwaway prototype searched an append-only buffer in place, at a fifth of the CPU. But it had a second evaluator, and lacked conditions, revisions, arrays, cursors, vectors, groups and patches of text.

The product must run the same filters, sorts, counters and scorers on the buffer as on segments. Those lean on three things that an append-only buffer lacks:

1. Rows are in order of shard and id. `Edge`, `IdMerge`, `OrderedWalk` and every range of shards use that.
2. A column's ordinals are in the order of its values, with the rows of each listed.
3. A text index is a sorted `Dictionary`, with each term's rows in order.

## The design

`Slice.newBuffer()` gives a `WriteBuffer`, which has `append(entry)`, `length()` and `at(length)`.

**The writer's half is `engine.buffer`.** Each line becomes one immutable `RowState`. `RowHistory` decides whether the line applies, and gives the row's shape and revision. A state holds no value: for each field it points to the state whose line has it, or to the stored row. So a patch holds only what it names, text too. States are listed by the segment whose row they change, and *arrivals*, the rows that need indexes of their own, have a list too. Every state has its write's number, so a length is a binary search in those lists. Nothing is written in place but an id's latest state. The prototype's deaths were, and here a row's death is its next state.

**The readers' half is in `flat`.** The writer sorts and indexes nothing. A search makes what it reads, for the lines that are new since the last search that read that field, and leaves it for the next. Searches race without a lock, since all of it follows from immutable states.

| class | shows | as |
| --- | --- | --- |
| `ChangedSegment` | deletes, rewrites and column patches of a segment's rows | dead rows, and a stack of ordinary `Layer`s for each field that is read |
| `BufferRun` | neighbouring arrivals | a segment with only ids, whose columns and indexes are written when first read. Hits are printed from the lines. |
| `BufferRuns` | all arrivals | runs that are joined four at a time, up to 256 KiB. All lengths share them, and later rows are masked. |

No filter, sort, counter or scorer changed. The search code had to learn one thing: a run can have an id several times, so ids are looked up with `findLive`. The test found that at its first run.

A row whose text or vector is patched arrives as a whole, as it does today, so its answers are today's. Its readers are as large as the row, which no line says, so a run with such a row keeps them in the node's `SearchCache`. A row with only column patches stays in its vector graph.

## What passes

`WriteBufferTest` compares whole answers, as JSON, with those of `TailParts` built from the same entries. It draws whole rows, upserts, deletes, conditions, revisions, arrays, and patches that set or remove numbers, keywords, dates, texts and vectors. Its searches have every key, with cursors and typos. It asks at each new length, at old ones in any order, after a replay, on a split copy, and from three threads beside the writer. Between buffers the base takes flushes, seals that overtake entries, compactions, new analyzers and new fields, and revisions age. It runs six seeds, and has passed 48 with `-Dseeds=48`.

Seven mutants each fail it: a line's age dropped, the revision not carried from one state to the next, deaths not undone for an older length, later layers kept for one, removed fields kept, later arrivals not masked, and a cursor that stops among one id's rows.

It does not cover a base with a vector graph or in format 2, patches with the old limit on a row's length, keywords past the limit of searched bytes, a run that is cut by its size, a reader that the cache has evicted, or a search that is split among cores.

## The options, and their numbers

The trial gives 20 collections of 1,600 rows 400 writes of `prices` each, in turn, with one of its searches after every five. Every answer is compared with today's. It asks each search twice, and a write's cost is its own time plus a fifth of what the first asking took over the second. These are µs of one thread's CPU, **on a machine with a load of over 100**. Three rounds differed by under 7%. The tuning below had 10 collections.

| option | appending | left to searches | a write | a search, asked again | with no tail |
| --- | --- | --- | --- | --- | --- |
| today: segments and a slice for each length | 137 | 4 | 141 | 202 | 129 |
| **runs and layers, made by searches** | 9 | 87 | **96** | 222 | 129 |
| the prototype, on 0.6.0's engine | 18 | 9 | 27 | 103 | 81 |

The prototype's line is from another build, run at the same time. There today's way took 142 for a write and 139 for a search, so compare writes across the lines, and searches only within a build. We did not find out why a search with no tail is slower than on 0.6.0, at 129 against 81. It is not the buffer: slices of 1,600 and 16,600 rows with no tail took 394, 366 and 375 µs a search before this change, and 386, 359 and 379 after it, run side by side. Nothing was timed on an idle machine, and no buffer of over 1,000 lines.

| tried on the runs | a write and its share of searches, µs |
| --- | --- |
| as they are | 133 to 137 |
| joining runs' text indexes with `PostingsMerge`, so that each text is analysed once | 137 to 139 |
| joining eight runs at a time, and layers from 12 cells in place of 32 | 141 to 148 |
| merging, two runs at a time, and layers from 8 cells | 150 to 152 |

Of the first line, text indexes are 38%, layers 13%, columns 7% and appending 6%. Parsing lines again is 11%, spread over those and the hits.

**The wrong guess** was that a segment's own writers would be cheap once they ran only for the fields that are read. They are made for bulk. Each level of joining costs about 45 µs for a row of 75 words, whether it analyses or merges, and a row passes three levels.

Not built:

- **Unsorted ordinals behind an interface, as in Pinot's mutable segments.** Filters, sort keys, walks and counters would each need a second way, which is a second evaluator by another name, and a virtual call for each row of every search.
- **Runs built by the writer.** The newest row must be searchable at once, so that is today's cost at one write a length.

## Bytes

This is the heap for a write, with its lines of about 455 bytes, after searches have made their readers. An empty buffer takes 1.5 KB.

| writes in the buffer | `prices` | only patches | only whole rows |
| --- | --- | --- | --- |
| 15 | 2,200 | 870 | 6,730 |
| 140 | 1,560 | 700 | 5,260 |
| 1,000 | 1,240 | 580 | 5,000 |

A write has 2.5 lines. A bound from the line and the definition alone comes to about 2,020 bytes: 490 for the lines, 650 for states and ids, 220 for columns, and 670 for text if no term is shared. That is a fifth of today's charge, and above the aim of 1,500. It was only worked out, and leaves out the fixed cost of runs and layers, which shows at 15 writes.

## What is left

**To reach 50 µs and 1,500 bytes,** in order of gain. `BufferedRows`, the `WriteBuffer` interface and the test need not change.

1. Text, about 50 µs a write. Analyse each row once, into its own terms, and index only sorted pointers to them, as the prototype does for about 15. Then a row's bytes are also exact. `TextIndex` must become abstract in about a dozen methods: those of `Dictionary`, and `find`, `placeOf`, `textAt`, `countAt`, `listedAt`, `isRepeated`, `postingsAt`, `rowsAt` and `lengths`. A term's rows can be mapped and sorted when a search asks for that term, so the matchers and scorers stay as they are.
2. Layers, about 17 µs. The top layer is written again at each length, through `LayerWriter`'s hashing and sorting. Its cells are sorted already, so a merge would do.
3. Columns and hits parse a whole line for one field. Keep each arrival's column values as `SortableBytes`, and print a patched row's other fields through `RowPrinter`'s direct way.
4. States and ids are objects, of which a patch can take 270 bytes. The prototype's arrays took 50.
5. With those, try one run for all arrivals, renumbered by a merge. That would leave nothing that is built for a length, and fewer segments to visit.

**The charge** is not written. It needs a function of a line and the definition, a fixed part for each buffer and each of its base's segments, whose dead rows are copied, and a property test against what is held.

**Before a copy can use it:**

- Counts of live rows and ignored lines at a length, which `LiveRows` gives today. The states have both.
- A search makes readers without asking its `HeapAllowance` or its deadline. The first search of a replayed buffer makes them all, so search it once before it serves.
- A feed of text patches whose rows pass the cache's 48 MiB would have every search index them again. The cure is to leave such a row in its segment, and to search the patched field in the buffer's postings.
- `discardAfter`, a new base and a new definition each take a new buffer, by replay. The keeper must keep the entries, since the buffer has only their bytes.
- Entries that a seal has overtaken must be in the base, through `TailParts`. `append` refuses them, and `at` refuses a length below the base's newest write, which may be that seal's number.
- A pin that is parked still needs `TailParts`, and so does an engine in the node's process that takes no edits.
- Nothing caps a buffer's lines yet.
