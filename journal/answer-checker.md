# Checking answers without holding the rows

## The problem

A benchmark figure counts only if the answers were right, judged by the client's own record of writes.
The full workload has 260 million rows, an answer may be at any recent watermark, and checking must
not slow the load.

## Options

| option | why not, or what it costs |
| --- | --- |
| A second Lucene index in the generator | It needs the memory of one whole copy, shares the engine's mistakes, and needs a reader for each watermark. Not built. |
| A map of rows with their history | At some 170 bytes of JSON a row, over 40 GB at full size. Not built. |
| Rows whose matches can be computed by arithmetic | Checks would be instant, but such regular data flatters posting lists and compression. Not built. |
| **Rows as a hash of (seed, row, revision), and a scan** | 4 bytes a row and 8 more for each write of one. Chosen. |

The record keeps each row's newest revision, and each batch keeps the revisions that it replaced, so
an older watermark is reached by stepping back. Every answer's hits are made again and compared.
Totals, facets and missing hits need a scan of the collection, which 2% of answers get.

## What had to be settled

- **An answer can overtake the acknowledgement of a batch that it holds.** Each batch notes the newest
  change seen before it was sent. An answer waits while any unacknowledged batch has a note below
  its watermark. If the acknowledgement never comes, the answer is unjudged and the run fails.
- **Batches can share a change**, and then their order is unknown. So a row is never in two unsaved
  batches: the later one leaves it out.
- **Either analyzer is right while a change rolls.** Titles use made-up words that no stemming rule
  touches, and their plurals. A row then matches under both analyzers, under `english` only, or
  under neither, and a count is checked against a range.
- **When does "either" end?** The checker takes status at its word. Working that out showed a hole
  before any run did: a worker may keep its build rules for ten seconds, so a seal with the old
  analyzer could have arrived after the rebuild was reported done. The catalog now refuses it.
- **Ranking needs no top-k.** The last hit is a boundary, and the scan only has to find a row that
  belongs before it and is not among the hits. The same test serves later pages.

`CheckerTest` puts real segments together wrongly: one missing, one counted twice, a delete left out,
an older version after a newer.

## Freshness

Polling every entry would either be coarse or cost more than the load. One look-up with `min_change`
to each entry is held until the seal is served, so it is exact to within one search and costs a few
searches for each seal. It errs on the slow side, and its CPU is charged to the system.
