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
 * One key of an {@link Ordering} within one segment. A field's values have the ranks of the stored
 * column's {@link ValueOrder}. So patched values that this lacks share the odd ranks, and where two
 * of those are equal the values themselves decide.
 */
final class SortKey {
  /** Null for the score. */
  private final @Nullable ColumnReader column;

  private final int sign;

  SortKey(Ordering.Key key, CollectionSpec spec, RowsObject rows) {
    Field field = key.field();
    column = field == null ? null : rows.reader(RowsObject.placeOf(spec, field.name()));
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
    int[] ranks = column == null ? block.scratch : column.storedPlaces(block);
    for (int i = 0; i < block.size; i++) {
      ranks[i] = column == null ? ofScore(block.scores[i]) : ofPlace(ranks[i]);
    }
    return ranks;
  }

  int rankOf(byte @Nullable [] value) {
    if (value == null) {
      return ValueOrder.MISSING;
    }
    return column == null
        ? ofScore(((Double) SortableBytes.value(FieldType.DOUBLE, value)).floatValue())
        : orderOf(column.stored).rankOf(value);
  }

  /** Over 0 if a row comes after a value that has the same {@code rank}, and 0 if they tie. */
  int compareAtRank(int row, int rank, byte @Nullable [] value) {
    return column == null || rank % 2 == 0 ? 0 : compare(ordinalOf(row), value);
  }

  /** The same for the value of an ordinal, whose rank is odd. */
  int compare(int ordinal, byte @Nullable [] value) {
    return sign * column().compare(ordinal, Objects.requireNonNull(value));
  }

  byte @Nullable [] value(int row, float score) {
    return column == null ? SortableBytes.of((double) score) : column.value(ordinalOf(row));
  }

  /** The ordinal that a row is sorted by: of several, the one that comes first in this order. */
  private int ordinalOf(int row) {
    return sign < 0 ? column().highest(row) : column().lowest(row);
  }

  boolean isScore() {
    return column == null;
  }

  boolean isDescending() {
    return sign < 0;
  }

  ColumnReader column() {
    return Objects.requireNonNull(column);
  }

  /** This key's order of one part's values. */
  ValueOrder orderOf(Column part) {
    return new ValueOrder(part, sign);
  }

  private int ofOrdinal(int ordinal) {
    return ofPlace(column().storedPlace(ordinal));
  }

  /** The rank of a {@link ColumnPart#storedPlace}. */
  int ofPlace(int place) {
    return place == Column.MISSING ? ValueOrder.MISSING : sign * place;
  }

  static int ofScore(float score) {
    return ~NumericUtils.floatToSortableInt(score);
  }
}
