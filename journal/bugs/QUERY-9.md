# QUERY-9: `min_similarity` dropped rows that were exactly at the bound

**Found by** a model that tested Tidemark against other systems' public reports.

**How it showed.** With `"min_similarity": 1`, some rows were not found by their own vector, and others scored above 1.

**Cause.** Both vectors were rounded to floats of unit length, and their product was rounded again.

**Fix.** `VectorIndex.cosine` works in doubles from the vectors as they were given, and rounds once. Its error is far below a float's step, so no score passes 1. An index of format 2 stores only rounded vectors, so it now reads the row's own for an exact score.

The same mistake was in a hybrid search's last resort, which rounds a cosine down to a tenth. The float for 0.7 is a little under seven tenths, and so became 0.6.

**Cost.** A score can differ in its last digit from that of an earlier release, also between copies while an upgrade rolls. Exact scores from format 2 parse a row each.

**Tests.** `aRowThatIsExactlyAtTheBoundMatches` and `aCosineOfSevenTenthsIsNotRoundedDownToSix` in `HybridSearchTest`. Both failed before.
