package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives a file's rows their fields' types, and checks them as the cluster will. */
final class RowTyper {
  private static final Pattern WHOLE_WITH_POINT = Pattern.compile("\\d+\\.0");

  private final ReadOptions options;
  private final Guesses guesses;
  private final Consumer<String> doubts;
  private final Map<String, ColumnConverter> fields = new LinkedHashMap<>();
  private final Set<String> filledByWholeRows = new HashSet<>();
  private final RepeatedIds ids = new RepeatedIds();
  private final RepeatedIds patched = new RepeatedIds();
  private final ListSeparators separators = new ListSeparators();
  private final Flattening flattening;
  private Columns columns;
  private RowParser parser;
  private Set<String> lastNamed = Set.of();
  private boolean hasWholeRows;
  private long totalLine;
  private long pointLine;

  RowTyper(
      CollectionSpec spec,
      ReadOptions options,
      Supplier<Conventions> conventions,
      Consumer<String> doubts) {
    this.options = options;
    this.guesses = new Guesses(conventions);
    this.doubts = doubts;
    this.flattening = new Flattening(options, doubts);
    use(spec);
  }

  /** Goes on with a definition that has more fields. */
  void use(CollectionSpec spec) {
    columns = new Columns(options, spec.fields());
    parser = new RowParser(spec);
    for (Field field : spec.fields()) {
      fields.putIfAbsent(field.name(), new ColumnConverter(field, options, guesses, doubts));
    }
    options.cleared.learn(fields.keySet());
  }

  /** Takes in what a look at more of a stream has shown. */
  void learn(Conventions more) {
    guesses.learn(more);
  }

  /** Whether a row has a value for which there is no field. */
  boolean lacksField(RawRow raw) {
    Map<String, Columns.Use> uses = columns.in(raw);
    for (var value : raw.values().entrySet()) {
      String field =
          value.getValue() == null
              ? null
              : Objects.requireNonNull(uses.get(value.getKey())).field();
      if (field != null && !fields.containsKey(field)) {
        return true;
      }
    }
    return false;
  }

  Line convert(RawRow raw) {
    try {
      Map<String, Columns.Use> uses = columns.in(raw);
      String id = idOf(raw, uses);
      if (TotalLines.isLabel(id)) {
        totalLine = raw.line();
      }
      if (id.endsWith(".0") && pointLine == 0 && WHOLE_WITH_POINT.matcher(id).matches()) {
        pointLine = raw.line();
      }
      for (String column : raw.values().keySet()) {
        if (column.equals("_if") || column.startsWith("_if.")) {
          throw Checks.bad("import takes no \"_if\": post such lines to .../rows");
        }
      }
      boolean delete = isSet(raw, Columns.DELETE);
      boolean upsert = !delete && (options.upsert || isSet(raw, Columns.UPSERT));
      boolean patch = upsert || (!delete && (options.patch || isSet(raw, Columns.PATCH)));
      if (!patch) {
        ids.add(id);
      } else if (options.replacing && !upsert) {
        patched.add(id);
      }
      if (!delete) {
        raw.arrays().forEach(array -> flattening.check(array, uses));
      }
      var filled = new HashSet<String>();
      Map<String, Object> values = valuesOf(raw, uses, filled);
      if (patch && !raw.nullsAreWritten()) {
        filled.retainAll(values.keySet());
      }
      Row row = parser.row(id, values);
      Set<String> named = namedBy(raw, uses, filled);
      if (!patch && !delete) {
        hasWholeRows = true;
        filledByWholeRows.addAll(named);
      }
      var edit =
          new Edit(
              patch,
              upsert,
              patch ? removedBy(raw, uses, named) : List.of(),
              revisionOf(raw),
              List.of());
      Line line = Line.of(raw.line(), (delete ? Row.deleteOf(id) : row).with(edit), named);
      if (line.json().length > Limits.MAX_ROW_BYTES) {
        throw Checks.bad("a row takes at most " + Limits.MAX_ROW_BYTES + " bytes");
      }
      return line;
    } catch (TidemarkException | Misfit e) {
      throw new ImportException(raw.line(), String.valueOf(e.getMessage()), e);
    }
  }

  /** For a collection that has rows, which may be in another currency. */
  void doubtCurrencies() {
    columns
        .unnamedCurrencies()
        .forEach(
            (field, column) ->
                doubts.accept(
                    "Column %s fills %s, which may hold another currency. If so, use --rename."
                        .formatted(Checks.quote(column), field)));
  }

  /** Tells what is valid about the rows so far, but may not be meant. */
  void finish() {
    if (options.replacing && !ids.mayHaveAll(patched)) {
      throw new ImportException(
          "a line patches a row that the input does not have, and --replace would drop that row. Give it whole");
    }
    var unfilled = new LinkedHashSet<>(fields.keySet());
    unfilled.removeAll(filledByWholeRows);
    unfilled.removeIf(options.cleared::include);
    if (hasWholeRows && !unfilled.isEmpty()) {
      doubts.accept("No column fills " + unfilled + ". A row replaces the whole earlier row.");
    }
    for (String name : options.cleared.unmatched()) {
      doubts.accept(
          "--clear %s names no single one of the fields %s.".formatted(name, fields.keySet()));
    }
    if (totalLine > 0) {
      doubts.accept("Line " + totalLine + " looks like a sum of the others, and counts as a row.");
    }
    if (pointLine > 0) {
      doubts.accept(
          "The id on line "
              + pointLine
              + " ends in .0, so it is not the row of that whole number.");
    }
    ids.doubt().ifPresent(doubts);
  }

  private String idOf(RawRow raw, Map<String, Columns.Use> uses) {
    String column = idColumnOf(raw, uses);
    Object id = raw.values().get(column);
    return switch (id) {
      case null -> throw Checks.bad("it has no id: " + Checks.quote(column) + " is empty");
      case Cell cell when cell.isRounded() ->
          throw Checks.bad(
              "a spreadsheet has rounded the id " + cell.text() + ": save that column as text");
      case Cell cell -> cell.text();
      case String _, Integer _, Long _, BigInteger _ -> id.toString();
      default -> throw Checks.bad("the id must be a string or a whole number");
    };
  }

  private String idColumnOf(RawRow raw, Map<String, Columns.Use> uses) {
    if (raw.values().containsKey(options.id)) {
      return options.id;
    }
    for (String column : raw.values().keySet()) {
      if (Objects.requireNonNull(uses.get(column)).isId()) {
        return column;
      }
    }
    throw Checks.bad(Columns.noId(options.id, raw.values().keySet()));
  }

  private @Nullable Object keyOf(RawRow raw, String column) {
    return options.obeys(column) ? raw.values().get(column) : null;
  }

  private boolean isSet(RawRow raw, String column) {
    return switch (keyOf(raw, column)) {
      case null -> false;
      case Boolean set -> set;
      case Cell cell when cell.truth() != null -> Objects.equals(cell.truth(), true);
      default -> throw Checks.bad(Checks.quote(column) + " must be true or false");
    };
  }

  private long revisionOf(RawRow raw) {
    Object revision = keyOf(raw, Columns.REVISION);
    String text = revision instanceof Cell cell ? cell.text() : String.valueOf(revision);
    if (revision != null && !text.matches("\\d{1,18}")) {
      throw Checks.bad("\"_revision\" must be a whole number from 0, of up to 18 digits");
    }
    return revision == null ? Edit.NO_REVISION : Long.parseLong(text);
  }

  /** A null in place of an object names all its keys. Like rows in a run share one set. */
  private Set<String> namedBy(RawRow raw, Map<String, Columns.Use> uses, Set<String> filled) {
    if (raw.nullsAreWritten()) {
      raw.values()
          .forEach(
              (column, value) -> {
                String field =
                    value == null ? Objects.requireNonNull(uses.get(column)).field() : null;
                if (field != null && !fields.containsKey(field)) {
                  filled.addAll(columns.fieldsWithin(column));
                }
              });
    }
    if (!filled.equals(lastNamed)) {
      lastNamed = Set.copyOf(filled);
    }
    return lastNamed;
  }

  private List<String> removedBy(RawRow raw, Map<String, Columns.Use> uses, Set<String> named) {
    List<String> emptied = raw.nullsAreWritten() ? emptiedBy(raw, uses) : List.of();
    if (raw.arrays().isEmpty()) {
      return emptied;
    }
    var removed = new LinkedHashSet<>(emptied);
    for (ObjectArray array : raw.arrays()) {
      removed.addAll(flattening.removedWith(array, columns, named, raw.nullsAreWritten()));
    }
    return List.copyOf(removed);
  }

  /** The fields that a patch's nulls remove. A null in place of an object removes all its keys. */
  private List<String> emptiedBy(RawRow raw, Map<String, Columns.Use> uses) {
    var emptied = new LinkedHashSet<String>();
    var filled = new HashSet<String>();
    raw.values()
        .forEach(
            (column, value) -> {
              String field = Objects.requireNonNull(uses.get(column)).field();
              if (field != null && value != null) {
                filled.add(field);
              } else if (field != null) {
                if (!fields.containsKey(field)) {
                  columns.requireNoUnclearObject(column);
                }
                emptied.add(field);
                emptied.addAll(columns.fieldsWithin(column));
              }
            });
    emptied.retainAll(fields.keySet());
    emptied.removeAll(filled);
    return List.copyOf(emptied);
  }

  private Map<String, Object> valuesOf(
      RawRow raw, Map<String, Columns.Use> uses, Set<String> filled) {
    var values = new LinkedHashMap<String, Object>();
    raw.values()
        .forEach(
            (column, value) -> {
              Columns.Use use = Objects.requireNonNull(uses.get(column));
              String name = use.field();
              ColumnConverter field = fields.get(name);
              if (name == null || (field == null && value == null)) {
                return;
              } else if (field == null) {
                throw new Misfit(
                    "column %s is none of the fields %s: use --ignore or --rename, or add it with --field %s:TYPE"
                        .formatted(Checks.quote(column), fields.keySet(), name));
              } else if (!filled.add(name)) {
                throw Columns.twoColumnsFill(name);
              }
              if (value instanceof Cell cell && use.findsSeparatorOf(cell)) {
                separators.requireOne(column, cell.text());
              }
              Object some = use.split(value);
              if (some != null) {
                values.put(name, field.typed(some));
              }
            });
    return values;
  }
}
