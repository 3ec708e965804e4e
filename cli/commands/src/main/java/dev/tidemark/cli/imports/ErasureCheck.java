package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stops an input that would erase a stored value without naming its field in any line of that id.
 *
 * <p>A row replaces the whole earlier row, so a catalogue without stock erased what the stock feed
 * had written. But leaving a key out is also how JSON ends a discount, and the two inputs can have
 * the same bytes. So the user must say which is meant. See {@code ImportErasureTest}.
 */
final class ErasureCheck {
  private static final long MAX_HELD_BYTES = 4 << 20;

  private final TidemarkClient client;
  private final String target;
  private final RowSource source;
  private final NamedById named;
  private final int batchRows;
  private final List<Line> held = new ArrayList<>();
  private long heldBytes;

  /**
   * @param target the rows of a draft replace its collection's too, once it is published
   * @param batchRows the most lines of a stream that it may hold back
   */
  ErasureCheck(
      TidemarkClient client, String target, RowSource source, NamedById named, int batchRows) {
    this.client = client;
    this.target = target;
    this.source = source;
    this.named = named;
    this.batchRows = batchRows;
  }

  /** Judges a whole file, or the first rows of a stream, before any is saved. */
  void compareAhead(CollectionSpec spec) {
    if (replaced().allMatch(collection -> fieldsAtRisk(collection, source::leavesOut).isEmpty())) {
      return;
    }
    if (source.mayRepeatAny()) {
      source.peek(
          spec,
          line -> {
            if (source.mayRepeat(line.id())) {
              named.add(line);
            }
          });
    }
    source.peek(
        spec,
        line -> {
          if (holdIsFullWith(line)) {
            flush(_ -> {});
          }
        });
    flush(_ -> {});
  }

  /** Takes the next line of a stream. */
  void add(Line line, Consumer<Line> onward) {
    if (!source.keepsOtherFields()) {
      named.add(line);
    }
    if (holdIsFullWith(line) || held.size() >= batchRows) {
      flush(onward);
    }
  }

  /** Passes on the lines that it holds, or those before the one at which it throws. */
  void flush(Consumer<Line> onward) {
    List<Line> lines = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    Map<String, Set<String>> stored = valuesAtRisk(lines);
    Function<Line, Stream<String>> erased =
        line ->
            stored.getOrDefault(line.id(), Set.of()).stream()
                .filter(field -> erasesUnasked(line, field));
    for (Line line : lines) {
      if (erased.apply(line).findAny().isPresent()) {
        throw refusal(line, lines.stream().flatMap(erased).distinct().sorted().toList());
      }
      onward.accept(line);
    }
  }

  private boolean erasesUnasked(Line line, String field) {
    return line.leavesOut(field) && !named.names(line.id(), field) && !named.deletes(line.id());
  }

  private static ImportException refusal(Line at, List<String> fields) {
    return new ImportException(
        at.number(),
        ("rows such as %s leave out %s, and would lose their values there, since a row replaces"
                + " the whole earlier row. To keep them, add the column, or change only the"
                + " input's own fields with --upsert or --patch. To erase them, pass --clear %s,"
                + " or --clear '*' if this input is the only source of every field")
            .formatted(Checks.quote(at.id()), String.join(", ", fields), String.join(",", fields)));
  }

  private boolean holdIsFullWith(Line line) {
    held.add(line);
    heldBytes += line.heapBytes();
    return held.size() >= Limits.MAX_IDS || heldBytes >= MAX_HELD_BYTES;
  }

  /** By id, the fields that some line leaves out and in which the stored row has a value. */
  private Map<String, Set<String>> valuesAtRisk(List<Line> lines) {
    List<String> ids = lines.stream().filter(Line::isWholeRow).map(Line::id).distinct().toList();
    Predicate<String> isLeftOut = field -> lines.stream().anyMatch(line -> line.leavesOut(field));
    var stored = new HashMap<String, Set<String>>();
    if (!ids.isEmpty()) {
      replaced().forEach(each -> findValues(each, ids, fieldsAtRisk(each, isLeftOut), stored));
    }
    return stored;
  }

  /** Asked for each look-up, since others add fields and write while an import runs. */
  private Stream<CollectionStatus> replaced() {
    return Stream.of(target, DraftName.owner(target)).distinct().map(client.admin()::status);
  }

  private List<String> fieldsAtRisk(CollectionStatus collection, Predicate<String> isLeftOut) {
    return collection.fields().stream()
        .map(Field::name)
        .filter(field -> !source.clears(field) && isLeftOut.test(field))
        .toList();
  }

  private void findValues(
      CollectionStatus collection,
      List<String> ids,
      List<String> fields,
      Map<String, Set<String>> found) {
    if (fields.isEmpty()) {
      return;
    }
    for (Hit hit : fetch(collection, ids, fields)) {
      Set<String> values = found.computeIfAbsent(hit.id(), _ -> new HashSet<>());
      fields.stream().filter(hit.row().tree()::hasNonNull).forEach(values::add);
    }
  }

  /** No filter can ask whether a text or a vector exists, so the values themselves are fetched. */
  private List<Hit> fetch(CollectionStatus collection, List<String> ids, List<String> fields) {
    var search = SearchRequest.builder().ids(ids).select(fields).limit(ids.size());
    try {
      return client.search(collection.name(), search.minChange(collection.saved()).build()).hits();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_LARGE || ids.size() == 1) {
        throw new ImportException(
            "rows leave out %s, and looking for values that they would erase failed: %s. To erase any, pass --clear %s"
                .formatted(String.join(", ", fields), e.getMessage(), String.join(",", fields)),
            e);
      }
      return Stream.of(ids.subList(0, ids.size() / 2), ids.subList(ids.size() / 2, ids.size()))
          .flatMap(half -> fetch(collection, half, fields).stream())
          .toList();
    }
  }
}
