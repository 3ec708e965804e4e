package dev.tidemark.cli.imports;

import dev.tidemark.api.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends a row that leaves a field out as an upsert. The {@link ErasureCheck} has found no value
 * there, but another feed may write one before the row's turn ({@code ImportErasureTest}).
 */
final class UnnamedFields {
  private final RowSource source;
  private final List<String> own;
  private final NamedById streamed;
  private final Set<String> namedSoFar = new HashSet<>();
  private List<String> fields = List.of();

  /**
   * @param own the fields that the import has just made, which no other feed knows of
   * @param streamed what a stream's lines have named so far
   */
  UnnamedFields(RowSource source, List<String> own, NamedById streamed) {
    this.source = source;
    this.own = own;
    this.streamed = streamed;
  }

  /** Goes on with the fields that the collection has now. */
  void use(List<String> latest) {
    fields = latest;
  }

  Line keptBy(Line line) {
    boolean repeats = !source.isStream() && source.mayRepeat(line.id());
    namedSoFar.addAll(line.named());
    if (!line.isWholeRow() || fields.stream().allMatch(field -> sets(line, field, repeats))) {
      return line;
    }
    var row = (ObjectNode) Json.MAPPER.readTree(line.json());
    row.put(Columns.PATCH, true).put(Columns.UPSERT, true);
    Stream.concat(fields.stream(), line.named().stream())
        .filter(field -> !row.has(field) && sets(line, field, repeats))
        .forEach(row::putNull);
    return new Line(line.number(), line.id(), true, true, false, line.named(), Json.write(row));
  }

  /**
   * The last line of an id wins, so it also erases what the input's earlier ones may have given.
   */
  private boolean sets(Line line, String field, boolean repeats) {
    return line.named().contains(field)
        || source.clears(field)
        || own.contains(field)
        || streamed.names(line.id(), field)
        || (repeats && namedSoFar.contains(field));
  }
}
