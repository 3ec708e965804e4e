# FIND-11: pages of one version repeated rows and skipped others

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** Eight pages of 24, of six hybrid searches, had 216 repeats in 1,152 hits. A search by vector alone did the same wherever a graph missed a row.

**Cause.** Two things grew with the page. The lists that a hybrid search fused were as long as the page's end, so a row that was deep in both rose onto a page that had been shown. A graph's walk had as many candidates as the page's end, so a later page found a nearer row that the first had missed, and all others moved down.

**Fix.** No order may depend on the page. `Fusion` fuses lists of a fixed length, and the other matches follow. `NearestRows` walks a graph with a fixed series of widths, each four times the last. Each walk settles the better half of its candidates, and a wider one adds only rows below those.

**Not chosen.** Showing a missed row late, on the page that finds it, would hide no row, but scores would no longer fall from hit to hit. Walking as widely as the deepest page needs would make every first page cost 11,000 candidates.

**Cost.** A large `limit` no longer improves the recall of the first hits: `candidates` does.

**Tests.** `HybridSearchTest.pagesShowWhatOneLongPageDoes`, `LargeSegmentTest.pagesOfAGraphsHitsShowWhatOneLongPageDoes` and `QueryAgainstModelTest`.
