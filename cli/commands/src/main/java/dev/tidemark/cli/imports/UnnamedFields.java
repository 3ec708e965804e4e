package dev.tidemark.cli.imports;

import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends a row as an upsert, with a null for each field that it may erase. The {@link ErasureCheck}
 * has found no value in the others, but another feed may write one before the row's turn, even in a
 * field that does not exist yet ({@code ImportErasureTest}).
 */
final class UnnamedFields {
  private final RowSource source;
  private final NamedById named;
  private final Set<String> fields = new LinkedHashSet<>();

  UnnamedFields(RowSource source, NamedById named) {
    this.source = source;
    this.named = named;
  }

  /** Hears of fields that the collection has. */
  void learn(Collection<String> existing) {
    if (fields.addAll(existing)) {
      source.cleared().learn(existing);
    }
  }

  /** Throws, before anything is saved, for a row that would be too long as an upsert. */
  void checkAhead(CollectionSpec spec) {
    learn(spec.fields().stream().map(Field::name).toList());
    ObjectNode most =
        Json.MAPPER.createObjectNode().put(Columns.PATCH, true).put(Columns.UPSERT, true);
    fields.forEach(most::putNull);
    int surelyFits = Limits.MAX_ROW_BYTES - Json.write(most).length;
    if (source.longestLine() > surelyFits) {
      source.peekRepeats(spec, named::add);
      source.peek(
          spec,
          line -> {
            if (line.json().length > surelyFits) {
              var _ = keptBy(line);
            }
          });
    }
  }

  Line keptBy(Line line) {
    learn(line.named());
    if (!line.isWholeRow()) {
      return line;
    }
    var row = (ObjectNode) Json.MAPPER.readTree(line.json());
    row.put(Columns.PATCH, true).put(Columns.UPSERT, true);
    fields.stream().filter(field -> !row.has(field) && sets(line, field)).forEach(row::putNull);
    byte[] json = Json.write(row);
    if (json.length > Limits.MAX_ROW_BYTES) {
      throw new ImportException(
          line.number(),
          "as an upsert, this row takes over %d bytes. Shorten it, or pass --clear '*' if this input is the only source of every field"
              .formatted(Limits.MAX_ROW_BYTES));
    }
    return new Line(
        line.number(), line.id(), true, true, false, line.revision(), line.named(), json);
  }

  /** The last line of an id wins, so it also erases what that id's earlier lines have given. */
  private boolean sets(Line line, String field) {
    return line.named().contains(field)
        || source.cleared().include(field)
        || named.names(line.id(), field);
  }
}
