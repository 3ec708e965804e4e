package dev.tidemark.sim.reference;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One line of a write.
 *
 * @param write the number of the call that first sent it
 * @param values as text, whatever the field's type. In a patch, {@link #REMOVE} stands for null.
 * @param revision or 0 for none
 */
public record Line(
    long write,
    Kind kind,
    String id,
    Map<String, String> values,
    long revision,
    @Nullable Condition condition) {
  public static final String REMOVE = "null";

  public enum Kind {
    PUT,
    PATCH,
    DELETE
  }

  /** The one filter that is used: the row's {@code stock} is at least {@code least}. */
  public record Condition(int least) {
    boolean passes(Table.Row row) {
      String stock = row.values().get(Schema.STOCK);
      return stock != null && Integer.parseInt(stock) >= least;
    }

    @Override
    public String toString() {
      return Schema.STOCK + ">=" + least;
    }
  }

  boolean isPlain() {
    return revision == 0 && condition == null;
  }

  Line withoutCondition() {
    return new Line(write, kind, id, values, revision, null);
  }

  @Override
  public String toString() {
    return "%s %s%s%s%s"
        .formatted(
            kind,
            id,
            values.isEmpty() ? "" : new TreeMap<>(values),
            revision == 0 ? "" : " revision " + revision,
            condition == null ? "" : " if " + condition);
  }
}
