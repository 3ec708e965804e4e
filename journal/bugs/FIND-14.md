# FIND-14: a grouped hybrid search showed a row that was not its group's first hit

**Found by** a model in [the independent check](../independent-check-0.6.0.md), in 2 of 40 such searches. Totals, facets and paging were right.

**Cause.** Each side keeps one row for a group before the two are fused. So places by words count groups, and a row that is second in its group by words gets no score for them.

**Outcome.** The behaviour stays, since one product's variants would otherwise fill all 50 places. The manual now says so.
