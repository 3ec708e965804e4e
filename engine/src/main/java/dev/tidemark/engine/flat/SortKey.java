package dev.tidemark.engine.flat;

import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.Objects;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * One key of an {@link Ordering} within one segment, where each value has a <em>rank</em>: a number
 * that is lower for a value that comes earlier. A value from another segment has one too.
 */
final class SortKey {
  private static final int MISSING = Integer.MAX_VALUE - 1;

  /** Null for the score. */
  private final @Nullable Column column;

  private final int sign;

  SortKey(Ordering.Key key, CollectionSpec spec, RowsObject rows) {
    Field field = key.field();
    column = field == null ? null : rows.column(RowsObject.placeOf(spec, field.name()));
    sign = key.descending() ? -1 : 1;
  }

  int rank(int row, float score) {
    return column == null ? ofScore(score) : ofOrdinal(ordinalOf(row));
  }

  /** Puts the rank of each row of a block into its scratch space, and returns that. */
  int[] ranks(Block block) {
    if (column != null && column.isMulti()) {
      for (int i = 0; i < block.size; i++) {
        block.scratch[i] = ofOrdinal(ordinalOf(block.rows[i]));
      }
      return block.scratch;
    }
    int[] ranks = column == null ? block.scratch : column.ordinals(block);
    for (int i = 0; i < block.size; i++) {
      ranks[i] = column == null ? ofScore(block.scores[i]) : ofOrdinal(ranks[i]);
    }
    return ranks;
  }

  int rankOf(byte @Nullable [] value) {
    if (value == null) {
      return MISSING;
    }
    return column == null
        ? ofScore(((Double) SortableBytes.value(FieldType.DOUBLE, value)).floatValue())
        : sign * column.place(value);
  }

  byte @Nullable [] value(int row, float score) {
    return column == null ? SortableBytes.of((double) score) : column.value(ordinalOf(row));
  }

  /** The ordinal that a row is sorted by: of several, the one that comes first in this order. */
  private int ordinalOf(int row) {
    return sign < 0 && column().isMulti() ? column().highest(row) : column().ordinal(row);
  }

  boolean isScore() {
    return column == null;
  }

  boolean isDescending() {
    return sign < 0;
  }

  Column column() {
    return Objects.requireNonNull(column);
  }

  /**
   * The ordinal that comes at {@code step} of this order, counted from 0. The last is the missing.
   */
  int ordinalAt(int step) {
    int distinct = column().distinct();
    return step == distinct ? Column.MISSING : sign > 0 ? step + 1 : distinct - step;
  }

  /** The first step whose rank is at least {@code rank}. */
  int firstStep(int rank) {
    int distinct = column().distinct();
    long ordinal = Math.ceilDiv((long) rank, 2);
    return Math.clamp(sign > 0 ? ordinal - 1 : ordinal + distinct, 0, distinct);
  }

  /** How many rows are listed with a value whose rank is from {@code floor} to below another. */
  int rowsBetween(int floor, int ceiling) {
    return Math.abs(placeOfStep(firstStep(ceiling)) - placeOfStep(firstStep(floor)));
  }

  private int placeOfStep(int step) {
    return column().start(sign > 0 ? step + 1 : column().distinct() + 1 - step);
  }

  int ofOrdinal(int ordinal) {
    return ordinal == Column.MISSING ? MISSING : sign * 2 * ordinal;
  }

  static int ofScore(float score) {
    return ~NumericUtils.floatToSortableInt(score);
  }
}
