package dev.tidemark.sim.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One line of a write.
 *
 * @param write the number of the call that first sent it
 * @param values as text, whatever the field's type. In a patch, {@link #REMOVE} stands for null.
 * @param revision or 0 for none
 * @param night how many nights had passed when it was sent
 * @param forgets whether the model has chosen that a revision which may have expired by then has
 */
public record Line(
    long write,
    Kind kind,
    String id,
    Map<String, String> values,
    long revision,
    @Nullable Condition condition,
    int night,
    boolean forgets) {
  public static final String REMOVE = "null";

  public Line(
      long write,
      Kind kind,
      String id,
      Map<String, String> values,
      long revision,
      @Nullable Condition condition) {
    this(write, kind, id, values, revision, condition, 0, false);
  }

  public enum Kind {
    PUT,
    PATCH,
    UPSERT,
    DELETE;

    public boolean keepsOtherFields() {
      return this == PATCH || this == UPSERT;
    }
  }

  /** The row's {@code stock} is at least the operand, or its {@code day} is that. */
  public record Condition(String field, String operand) {
    boolean passes(Table.Row row, Table in) {
      String value = row.values().get(field);
      if (value == null) {
        return false;
      }
      return switch (in.fields().getOrDefault(field, "")) {
        case "date" -> value.startsWith(operand);
        case "keyword" -> value.equals(operand);
        default -> Double.parseDouble(value) >= Double.parseDouble(operand);
      };
    }

    /** Whether it passes the same rows in both. */
    boolean meansTheSame(Table from, Table to) {
      String type = to.fields().get(field);
      return type != null && (field.equals(Schema.STOCK) || type.equals(from.fields().get(field)));
    }

    @Override
    public String toString() {
      return field + (field.equals(Schema.STOCK) ? ">=" : "=") + operand;
    }
  }

  Line withoutCondition() {
    return new Line(write, kind, id, values, revision, null, night, forgets);
  }

  Line forgetting(boolean expired) {
    return new Line(write, kind, id, values, revision, condition, night, expired);
  }

  /** All the ways for those of the lines that are {@code inDoubt} to forget, or not to. */
  static List<List<Line>> eitherWay(List<Line> lines, Predicate<Line> inDoubt) {
    var ways = new ArrayList<>(List.of(lines));
    for (int at = 0; at < lines.size(); at++) {
      Line line = lines.get(at);
      for (List<Line> way : inDoubt.test(line) ? List.copyOf(ways) : List.<List<Line>>of()) {
        var other = new ArrayList<>(way);
        other.set(at, line.forgetting(!line.forgets));
        ways.add(other);
      }
    }
    return ways;
  }

  @Override
  public String toString() {
    return "%s %s%s%s%s"
        .formatted(
            kind,
            id,
            values.isEmpty() ? "" : new TreeMap<>(values),
            revision == 0 ? "" : " revision " + revision + " after night " + night,
            condition == null ? "" : " if " + condition);
  }
}
