package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Works out, from some rows, the fields that they need and how they write numbers and dates. */
final class Inference {
  private final ReadOptions options;
  private final Columns columns;
  private final List<Field> given;
  private final Map<String, FieldType> types = new HashMap<>();
  private final Map<String, Evidence> evidence = new LinkedHashMap<>();

  Inference(ReadOptions options, List<Field> given) {
    this.options = options;
    this.columns = new Columns(options, given);
    this.given = given;
    given.forEach(field -> types.put(field.name(), field.type()));
  }

  void observe(RawRow row) {
    Map<String, Columns.Use> uses = columns.in(row);
    row.values()
        .forEach(
            (column, value) -> {
              Columns.Use use = Objects.requireNonNull(uses.get(column));
              String field = use.field();
              if (field != null) {
                Evidence seen = evidence.computeIfAbsent(field, _ -> begin(column, field));
                switch (types.get(field)) {
                  case null -> seen.add(use.split(value));
                  case LONG, DOUBLE, DATE -> seen.add(use.split(value));
                  default -> {}
                }
              }
            });
    if (evidence.size() > Limits.MAX_FIELDS) {
      throw new ImportException(
          row.line(), "a collection has at most " + Limits.MAX_FIELDS + " fields");
    }
  }

  Conventions conventions() {
    return new Conventions(evidence);
  }

  /** If not, a column that matches no field may be one of them under a new name. */
  boolean hasEveryGivenField() {
    return evidence.keySet().containsAll(types.keySet());
  }

  /** The given fields, with {@code double} for each {@code long} that has met a fraction. */
  List<Field> widened() {
    Conventions conventions = conventions();
    var fields = new ArrayList<Field>();
    for (Field field : given) {
      Evidence seen = evidence.get(field.name());
      boolean widens =
          field.type() == FieldType.LONG && seen != null && seen.hasFractions(conventions);
      fields.add(widens ? Field.of(field.name(), FieldType.DOUBLE) : field);
    }
    return fields;
  }

  /** A field for each column that has none. Tells of each choice that may surprise. */
  List<Field> newFields(Consumer<String> doubts) {
    Conventions conventions = conventions();
    var fields = new ArrayList<Field>();
    var unseen = new ArrayList<String>();
    var empty = new ArrayList<String>();
    evidence.forEach(
        (name, seen) -> {
          if (types.containsKey(name)
              || (seen.isEmpty() && Columns.isParent(name, evidence.keySet()))) {
            return;
          }
          Field field = seen.field(conventions, doubts);
          if (field == null) {
            empty.add(name);
            return;
          }
          fields.add(field);
          if (field.type() == FieldType.KEYWORD && seen.hasWords()) {
            unseen.add(name);
          }
        });
    if (!empty.isEmpty()) {
      doubts.accept(
          "These columns are empty, and become fields once they have a value: "
              + String.join(", ", empty)
              + ".");
    }
    if (!unseen.isEmpty()) {
      doubts.accept(
          "A search by text will not see the keywords %s. For it to see one, pass --field %s:text."
              .formatted(String.join(", ", unseen), unseen.getFirst()));
    }
    return fields;
  }

  private Evidence begin(String column, String field) {
    try {
      return new Evidence(Checks.fieldName(field), options);
    } catch (TidemarkException e) {
      throw new ImportException(
          "column %s needs --rename COLUMN=FIELD or --ignore COLUMN: %s"
              .formatted(Checks.quote(column), e.getMessage()),
          e);
    }
  }
}
