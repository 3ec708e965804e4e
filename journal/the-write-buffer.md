# The write buffer

A copy searches its tail in an append-only buffer. A write of `prices` costs the engine 25 to 36 µs, where built segments took 67 to 105, and is charged 1,450 bytes, where they were charged 9,800. Searches beside a fast feed of patches only reach the edge of their aim, and a little is still built for a length, as the last section says. [Copies on the buffer](copies-on-the-buffer.md) has the node's side.

## The problem

A copy built tiny segments and opened a slice for nearly every length of its tail. That was the largest cost of a price feed, and it made a write's charge a guess. A throwaway prototype searched a buffer in place at a fifth of the CPU, but it had a second evaluator, and lacked half of the features.

The product must run the same filters, sorts, counters and scorers on the buffer as on segments. Those lean on three things that an append-only buffer lacks: rows in order of shard and id, ordinals in order of value, and a sorted dictionary. So something has to be sorted as lines come. The design is about doing that once, and then only merging.

## The design

**The writer, in `engine.buffer`, sorts and indexes nothing.** Each line becomes one `RowState` of 48 bytes, which points to its line and to its id's state before. `RowHistory` decides whether it applies. States are listed by the segment that they change, and *arrivals*, the new whole rows, have a list too. A length is a binary search in those lists. A row's values are read back through its last few patches. Every twelve or more, a summary says which line has each field, so a hot row stays quick to read.

**Searches make the readers, in `flat`,** for the fields that they read and the lines that are new.

| what | shown as | how it grows |
| --- | --- | --- |
| arrivals | `BufferRun`: a segment with only ids | A run is merged into the one before unless that has eight times its rows. All lengths share the runs, and later rows are masked. |
| a run's columns, terms and vectors | *pieces*, by `RunReader` | A merged run merges the pieces that it finds, so a line is read once for a field. |
| terms | `BufferedTerms` | They list texts by arrival, which never changes. So a merge copies bytes, and only a term that is asked for is turned into rows. |
| patches of a column | the `Layer`s that stored patches have | `BufferLayers` cuts a segment's changes at multiples of 64, 1,024 and 32,768. The cuts follow from the count alone, so lengths share layers in any order. |
| patches of a text | `TextLayer`s, cut in the same way | The row stays in its segment and its vector graph, and is masked in that one field's index. |

No filter, sort, counter or scorer changed. Text is read through `TermIndex`, which has a stored and a buffered kind.

Readers are made in steps of 128 KiB of lines, and each step is kept. A step asks the search's deadline and heap allowance first, through `BufferWork`. Small steps race, and large ones take turns.

A row still *moves* to a run when a patch names its vector, or names a text while its segment has an older analyzer or format 2. Otherwise its answers would differ from those of the flush.

## The charge

We first tried to bound the worst case from the line. That needs the analyzer, so the entry would analyse each text and a new analyzer would break the bound. It also needs a fixed part for every field, level and segment, which came to 23 KB for `prices` and over 1 MB for a wide collection. And no line says how large a moved row is.

**So the charge is a budget, which the buffer keeps to.** `BufferCharge` has the line, an exact bound on its state, and an estimate of its readers from one scan of its values. `BufferReaders` keeps readers as far as the lines have paid, and puts the rest in the node's `SearchCache`, which has a fixed 48 MiB. That one rule covers all three cases. The estimate need only be good enough for usual lines never to reach the cache.

These are bytes for a write with its entry, after searches have made their readers. The charge leaves out 16 KiB for each buffer.

| | its lines | charged | heap at 15 writes | at 140 | at 1,000 |
| --- | --- | --- | --- | --- | --- |
| `prices` | 460 | 1,450 | 1,720 | 1,250 | 1,060 |
| only patches | 115 | 660 | 800 | 580 | 550 |
| only whole rows | 2,480 | 6,050 | 5,400 | 4,200 | 3,680 |

The lines and the objects that carry them are 750 of the 1,450. So a charge of 1,000 needs the lines kept without an object for each shard.

The sizes assume references of four bytes. A node on a machine of over 80 GB had eight, since its heap could pass 32 GB, and now asks for four.

Nothing in the buffer limits its lines. The planner asks for a flush at 16,384. A replay takes 2 to 6 µs a line, and a segment gains one layer for each 32,768 patches.

## The numbers

The trial gives 20 collections of 1,600 rows 400 writes of `prices` each, in turn, and compares answers with those of built segments. It asks each search twice. A write's cost is its own time plus its share of what the first asking took over the second, less the same difference with no tail. These are µs of one thread's CPU, in three runs of each commit in turn, on a machine that ran only a dozen such trials at once. Its cores waited 1, 35 and 1 s for the host in the first buffer's runs, and 2, 153 and 25 s in this one's. Runs differ by up to 40%.

| a write | built segments | the first buffer, 7d84d6e0 | this one |
| --- | --- | --- | --- |
| a search after every five | 67, 93, 105 | 51, 57, 49 | **25, 31, 36** |
| a search after each | 111, 137, 151 | 69, 85, 77 | 36, 47, 44 |
| the same, each up to 40 writes behind | | 194, 227, 190 | 54, 59, 78 |
| 16 segments, up to 16,000 lines, every five | 114, 121, 146 | 80, 88, 70 | 42, 38, 49 |

Appending is 4 to 7 µs of that. Searches are also slower beside any tail than with none. If that is counted against the writes too, the first row is 31, 36 and 44 against 76, 106 and 120, and the last is 70 to 75 against 152 to 202.

| a search beside a resting tail, built / buffer | 0 lines | 1,000 | 16,000 |
| --- | --- | --- | --- |
| 1,600 rows | 123 / 123 | 189 / 161 | 382 / 217 |
| 16,600 rows in 16 segments | 591 / 582 | 661 / 707 | 806 / 606 |

Those are medians of the three runs. With no lines both run the same code, and differed by up to 10%. At 1,000 lines on 16 segments the buffer was 1 to 14% slower.

Each change was also undone alone, in the same runs.

| without | a write, against 25, 31 and 36 |
| --- | --- |
| merging a run's pieces, so that each run reads its lines again | 51, 62, 62 |
| merging layers | 36, 48, 53 |
| taking a phrase of plain letters as its own terms, without the analyzer | 28, 39, 44 |
| reading one value of a line, and not all of it | 26, 40, 37 |
| merging numbers as longs | 27, 31, 39 |
| printing a patched row's other fields where they lie | 24, 34, 34: within the noise |

### The roofline

This is reasoned. A write has 460 bytes to parse, 2.5 ids to look up, 30 words to hash, sort and merge three times, and 2 cells to place and merge about 30 times. At 1 to 3 ns a byte, 300 ns a lookup, 100 ns a word and 10 ns a merged cell, that is about 6 µs, so we are at four to six times the limit. In a profile, text was three tenths of a write, layers three tenths, appending a fifth, and runs with their columns the rest. No method had over a twentieth, and much of it looked like waiting for memory.

## What failed

- **A segment's own writers, run only for the fields that are read.** That was the first buffer. They are made for bulk, and each level of joining cost 45 µs for a row of 75 words, whether it analysed or merged.
- **Merging alone.** With pieces and layers merged, a write on a busy machine still cost what it had. Analysis and parsing had to become cheaper too.
- **A byte of bits for the fields that a list's patches name.** `stock` shared a bit with `body`, so each text search parsed every patch of stock. A list now has 64.
- **Sending a field's whole index to the cache** once it passed the budget. An index above 48 MiB was then made again by each search. Now only the unpaid pieces go.

Not built:

- **Unsorted ordinals behind an interface, as in Pinot's mutable segments.** That would build nothing for a length. But filters, sort keys, walks and counters would each need a second way.
- **Sorted pointers to each row's own terms,** as the prototype had. Every comparison follows a pointer, and a term stands once for each row.
- **One run for all arrivals.** Each new row would renumber all the others.

## The tests

`WriteBufferTest` compares whole answers, as JSON, with those of segments that were built from the same entries. It draws every kind of line and search, and asks at new and old lengths, after replays, on split copies and beside the writer, across flushes, seals, compactions and new definitions. It also has a vector graph, format 2, 0.6.0's limit on a row's length, keywords past the searched limit, runs that are cut by length, no cache, split searches, 74,000 patches, and searches that run out of time or heap.

`BufferChargeTest` walks the heap for thirteen kinds of line, seven analyzers and the widest definition, at 1 line and at hundreds or thousands.

Six mutants each fail one of them: no budget, no deadline, no heap allowance, a replaced text left unmasked, a whole index sent to the cache, and a timed-out search's step taken for a finished layer.

## What is left

- **Searches beside a feed of patches.** The aim is 1.3 times their CPU without. The trial gives the engine the rows, patches and searches of `bench patches`, with 300 searches a second and a new buffer after 65,500 patches. On its 5 million rows, one round on a busy machine gave 1.31 at 50,000 patches a second, and 1.28 at 10,000. On 1 million rows it gave 2.0 to 2.5, and 1.4 to 1.7. At 50,000 a second a search pays 1 to 2 ms whatever the size, partly to merge layers and partly to read them. The layers that flushes leave in the base are not in these figures.
- **A length is not only a number.** The newest run and each field's top layer are written again when a search first asks for a new length. They have under 16 rows and 64 changes.
- **The cache can still be overrun,** by over 48 MiB of readers that no line paid for: rows that patches of vectors have moved, keywords of over 64 bytes that searches filter by, or long words that no rows share. Searches are then slow until the flush, and still right. A vector layer, like the text one, would end the first.
- A row with a patched text stays in its vector graph, where a flushed one is compared exactly. So a vector search may miss it before the flush, as it may miss any row of a graph.
