package dev.tidemark.engine.flat;

import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.FacetPlan;

/** Counts one facet of one level, a segment at a time. A row counts once under each of its keys. */
sealed interface FacetCounter permits ValueFacetCounter, RangeFacetCounter, GroupFacetCounter {
  static FacetCounter of(FacetPlan plan, FacetCounts counts, SearchContext context) {
    int field = RowsObject.placeOf(context.query.spec(), plan.field().name());
    if (plan.countsGroups()) {
      return new GroupFacetCounter(plan, field, counts, context);
    }
    return plan.ranges() > 0
        ? new RangeFacetCounter(plan, field, counts, context)
        : new ValueFacetCounter(plan, field, counts, context);
  }

  void count(RowsObject rows, Block block);

  /** Counts many rows of a segment, through an empty block. */
  default void countAll(PassingRows matches, Block block) {
    CandidateSource source = CandidateSource.of(matches.mask());
    for (int row = 0; row < matches.rows.size(); block.size = 0) {
      row = source.fill(block, row, matches.rows.size());
      count(matches.rows, block);
    }
  }

  /** Ends a segment. */
  void leave(RowsObject rows);

  /** To be called after the last segment. */
  default void finish() {}
}
