package dev.tidemark.engine.flat;

import java.util.Objects;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A boost of the rows that pass some filters. */
final class FilterBoost implements Booster.Factor {
  /** To test one row takes as long as to mask this many. */
  private static final int ROWS_PER_TEST = 32;

  /** Up to one row in this many is few. */
  private static final int FEW = 64;

  private final RowFilter filter;
  private final float factor;
  private @Nullable OpenSegment segment;

  /** A lone condition tests a segment's first rows one by one, since there may be no more. */
  private @Nullable ColumnFilter condition;

  private int testsLeft;
  private @Nullable FixedBitSet mask;

  FilterBoost(RowFilter filter, double weight) {
    this.filter = filter;
    factor = Booster.factorOfLift(weight);
  }

  @Override
  public void enter(OpenSegment entered) {
    segment = entered;
    condition = filter instanceof RowFilter.OnField lone ? lone.filter(entered.rows) : null;
    testsLeft = entered.rows.size() / ROWS_PER_TEST;
    mask = null;
  }

  @Override
  public float of(int row) {
    if (mask == null && condition != null && testsLeft-- > 0) {
      return condition.passesRow(row) ? factor : 1;
    }
    return mask().get(row) ? factor : 1;
  }

  @Override
  public @Nullable FixedBitSet fewLifted() {
    return factor > 1 && mask().cardinality() <= mask().length() / FEW ? mask() : null;
  }

  @Override
  public float most() {
    return fewLifted() != null ? 1 : Math.max(1, factor);
  }

  private FixedBitSet mask() {
    if (mask == null) {
      mask = filter.mask(Objects.requireNonNull(segment).rows);
    }
    return mask;
  }
}
