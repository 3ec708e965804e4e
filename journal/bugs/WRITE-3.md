# WRITE-3: The highest revision makes a large segment impossible to rewrite

**Found by** a model that tested patches and drafts.

**How it showed.** One of 100,000 rows was deleted with the revision 2⁶³−1. No compaction, change of analyzer or copy of its segment ever ended.

**Cause.** Past 65,536 rows `RowBuffer` packs them. It stored the revision plus one as a number that cannot be negative.

**Fix.** It stores the revision as it is. No stored format changes.

**Cost.** Up to seven more bytes of a worker's heap for each such row.

**Tests.** `ExtremeValuesTest` takes the extremes of every type, id and revision through seals, flushes, folds, compactions, index builds, summaries, copies and publishes, below and above that size. It found no other.
