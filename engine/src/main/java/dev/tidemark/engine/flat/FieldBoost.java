package dev.tidemark.engine.flat;

import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FieldType;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A boost by a number. */
final class FieldBoost implements Booster.Factor {
  private static final double PER_TENFOLD = 0.25;

  /** The factors of this many ordinals are remembered, as a logarithm costs more than a match. */
  private static final int SLOTS = 1 << 10;

  private final int place;
  private final FieldType type;
  private final double weight;
  private final int[] ordinals = new int[SLOTS];
  private final float[] factors = new float[SLOTS];
  private @Nullable ColumnReader column;

  FieldBoost(String field, double weight, CollectionSpec spec) {
    this.weight = weight;
    place = RowsObject.placeOf(spec, field);
    type = spec.fields().get(place).type();
  }

  @Override
  public void enter(OpenSegment segment) {
    column = segment.rows.reader(place);
    Arrays.fill(ordinals, -1);
  }

  /** That of the present segment. */
  ColumnReader column() {
    return Objects.requireNonNull(column);
  }

  /** Whether a higher value never has a lower factor. Otherwise it never has a higher one. */
  boolean rises() {
    return weight >= 0;
  }

  /** 1 for a row whose value is 0 or missing. Of several values the highest counts. */
  @Override
  public float of(int row) {
    return factorOf(column().highest(row));
  }

  @Override
  public float most() {
    float most = 1;
    for (int number = 0; number < column().parts(); number++) {
      ColumnPart part = column().part(number);
      int distinct = part.column().distinct();
      if (distinct > 0) {
        most = Math.max(most, factorOf(part.offset() + (rises() ? distinct : 1)));
      }
    }
    return most;
  }

  /** The ratio between the factors of its highest and lowest stored values, of 1 or more. */
  float spread() {
    int highest = column().stored.distinct();
    float ratio = factorOf(highest) / factorOf(Math.min(1, highest));
    return Math.max(ratio, 1 / ratio);
  }

  float factorOf(int ordinal) {
    int slot = ordinal % SLOTS;
    if (ordinals[slot] != ordinal) {
      byte[] bytes = column().value(ordinal);
      double value = bytes == null ? 0 : ((Number) SortableBytes.value(type, bytes)).doubleValue();
      double lift =
          weight * PER_TENFOLD * Math.signum(value) * StrictMath.log10(1 + Math.abs(value));
      ordinals[slot] = ordinal;
      factors[slot] = Booster.factorOfLift(lift);
    }
    return factors[slot];
  }
}
