# The search loop

## The problem

Totals and facets are exact, so no search can stop early at its top ten. It must still cost no more than its job needs, in segments whose memory is cold.

## The design

Every column is a sorted list of distinct values and an ordinal for each row, so one piece of code filters, sorts and counts every type. Candidates pass through in blocks of 256, one tight loop for each stage. A hit's sort values and id become one string of bytes in the right order, which is all that merging and cursors need. JSON is read only for the hits that stay.

## What the first version got wrong

It scanned every row for a search with no text, which I took to be a nanosecond or two a row. It was 6 to 12, and slower than plain Lucene on rare filters. Each column now also lists its rows by value, for two more bytes a row. The rarest filter supplies the candidates, an unfiltered sort walks the list from the cursor, and unfiltered facets are differences of offsets.

CPU microseconds on 32 shards of 20,000 rows, as medians of three runs, or a range where two finished:

| | scanning (0e716c9) | with the lists |
| --- | --- | --- |
| two brands, a price range and stock | 5,284 | 502 |
| one category in stock, sorted | 2,717 | 622 |
| all rows by price | 1,992 | 35 |
| all rows, a facet of 200 values | 5,991 to 7,704 | 471 to 481 |
| all rows, a facet of 50,000 values | 125,000 to 158,000 | 42,000 to 43,000 |

The last row also gained from counting in Lucene's `BytesRefHash`, which allocates nothing for a value.

Turning a price range into ordinals takes two binary searches in each segment, which was 18% of a text search that had two or three candidates there. Up to 16 candidates are now tested by their values.

## Vectors

I expected the graph to win from about a thousand rows. With 32 dimensions, on a busy machine, in microseconds a segment and with recall of the top ten:

| | scan | 64 candidates | 32 | 16 |
| --- | --- | --- | --- | --- |
| 16 shards of 2,000 rows | 122 | 251 (1.000) | 181 (1.000) | 98 (0.997) |
| 3 shards of 20,000 rows | 1,032 | 306 (1.000) | 157 (0.995) | 148 (0.978) |

So a candidate costs about as much as scanning 100 vectors, and the graph is used only where that makes it cheaper. These vectors have 16 real degrees of freedom; harder ones will need more candidates. Reading vectors with `MemorySegment.copy` in place of a buffer view made scans no faster, and was dropped.

Seals first built their own graphs, and a bulk seal then set the worst freshness of a whole run. For 10,000 rows a seal takes 87 ms without one, and the compaction that builds it 2.7 s. Seals now have none.

## What is still slow

- A facet with tens of thousands of values costs 70 to 120 ns for each value in each segment. Merging the sorted lists might beat hashing them.
- A page with text or filters counts all matches again, so paging through them all is quadratic.
- A sort whose first key has few values compares every row that ties on it.
