package dev.tidemark.engine.flat;

import dev.tidemark.api.Boost;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.FieldType;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a search's {@code boost} multiplies each row's relevance by. */
final class Booster {
  private static final double PER_TENFOLD = 0.25;

  /** The factors of this many ordinals are remembered, as a logarithm costs more than a match. */
  private static final int SLOTS = 1 << 10;

  private final int place;
  private final FieldType type;
  private final double weight;
  private final int[] ordinals = new int[SLOTS];
  private final float[] factors = new float[SLOTS];
  private @Nullable ColumnReader column;

  private Booster(Query query, Boost boost) {
    place = RowsObject.placeOf(query.spec(), boost.field());
    type = query.spec().fields().get(place).type();
    weight = boost.weight();
  }

  static @Nullable Booster of(Query query) {
    Boost boost = query.request().boost();
    return boost == null ? null : new Booster(query, boost);
  }

  void enter(RowsObject rows) {
    column = rows.reader(place);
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

  /** Over 0, and 1 for a row whose value is 0 or missing. Of several values the highest counts. */
  float factor(int row) {
    return factorOf(column().highest(row));
  }

  float factorOf(int ordinal) {
    int slot = ordinal % SLOTS;
    if (ordinals[slot] != ordinal) {
      byte[] bytes = column().value(ordinal);
      double value = bytes == null ? 0 : ((Number) SortableBytes.value(type, bytes)).doubleValue();
      double lift =
          weight * PER_TENFOLD * Math.signum(value) * StrictMath.log10(1 + Math.abs(value));
      ordinals[slot] = ordinal;
      factors[slot] = (float) (lift >= 0 ? 1 + lift : 1 / (1 - lift));
    }
    return factors[slot];
  }
}
