# Broad filters and facets without a visit to each row

## The problem

`tidemark bench typing` showed that a shop's plainest pages read all of its 5 million rows. "In stock, by price" took 29 ms of CPU, and 350 with four facets. A boost alone took 91. Only a filter that passed under a third of the rows had a plan, and `any` had none.

## What was built

- A filter that may pass over a sixteenth of a segment gives a *mask*, a bit for each row. A range of ordinals is tested eight bytes at a time (`RangeMask`). `any`, `all` and `not` join masks.
- One filter alone needs no mask. Its column's lists give the count, less the dead rows that pass (`PassingRows`).
- Hits come from a walk of the sort field's list, or the boost's, which ends with the page (`OrderedWalk`). The lists also say how long that walk would be. Where it would pass more rows than match, the matches are read instead.
- Facets count the rows that fail if those are fewer, and take them from the column's own counts.
- Large segments share a number for each recurring keyword (`SharedOrdinals`). A value is then hashed once for a search, and not once for each segment.

## Each change alone

CPU ms of one thread in the engine, on the rows of `typing`, seed 7, in 40 segments, with no dead rows. The machine was very busy, and repeats differed by up to a third. Each column takes one change out of the finished code. A hash of the answers was the same in all.

| search | 0.5.0 | all changes | without masks and counts | masks from lists only | without shared ordinals |
| --- | --- | --- | --- | --- | --- |
| boost alone | 91 | 0.03 | 0.05 | | 0.04 |
| `any`, sorted | 54 | 1.3 | 66 | | 1.2 |
| in stock, sorted | 29 | 0.05 | 29 | 0.06 | 0.06 |
| and a price range | 32 | 3.3 | 35 | 33 | 3.3 |
| a category, four facets | 17 | 7.0 | 8.1 | | 11 |
| in stock, four facets | 351 | 24 | 137 | | 93 |
| and a price range | 248 | 53 | 103 | | 132 |
| all rows, four facets | 42 | 5.3 | 6.2 | | 54 |

With a mask in place of the count, "in stock, sorted" took 1.4. Starting the walk at a filter's own bound took the price range from 5.8 to 3.3.

`tidewell`'s kinds of search were timed in turns with 0.5.0's engine, in one process, on segments of 1,500 and of 9,000 rows. Each was within 4% of what it had been, and vector searches took a tenth less.

## Through HTTP

Mean ms beside 20 writes a second, as the range of three alternating runs on a quiet machine of 32 cores: `typing --seed 830417 --searches 50`. The start is commit d116c479.

| search | before | after |
| --- | --- | --- |
| boost alone | 133 to 139 | 1.4 to 1.7 |
| `any`, sorted | 98 to 102 | 2.4 to 3.0 |
| in stock, sorted | 54 to 56 | 1.06 to 1.36 |
| and a price range | 48 to 53 | 6.6 to 7.1 |
| a category, four facets | 26 | 13 to 15 |
| in stock, four facets | 369 to 391 | 39 to 41 |
| all rows, four facets | 50 to 60 | 12 to 15 |

The aim for "in stock, sorted" was 1 ms. Its median is 0.85 to 0.96, and a few searches of 5 ms lift the mean. Those were not traced. The node had run for only half a minute.

## Where the shared ordinals live

A slice builds them as it opens, and only if a segment of 8,192 rows or more has come or gone. Other slices share their predecessor's. They fit in what a rows object is already charged for the heap, less four bits a row for its marks, so no charge changed. Values that find no room are hashed as before. Rows under 64 bytes leave no room at all.

Building them at the first search would spare the fields that nobody counts, but they would have to share the node's fixed cache. Storing a hash beside each value would have changed a format that pipelines write byte for byte. Neither was built.

## Wrong guesses, and what is left

The Vector API was the plan for masks. It is an incubating module, which every program that embeds the engine would have to name. Plain `long` arithmetic needs no flag, and by the profile the test is now the smaller part: packing its bits and copying the bytes take more.

A facet of half the rows still reads half the rows, in each of its fields. A category's facets wait for memory, since its rows lie far apart in each column. Only counts kept for each pair of filter and value would avoid that.
