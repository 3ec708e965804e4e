package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Passes lines on until one would erase a value of a field that the input has no column for.
 *
 * <p>A row replaces the whole earlier row, so a catalogue without a stock column erased what the
 * stock feed had written. Only the rows that are replaced count: a file of shoes need not have the
 * books' columns. See {@code ImportErasureTest}.
 */
final class ErasureCheck {
  private static final long MAX_HELD_BYTES = 4 << 20;

  private final TidemarkClient client;
  private final String target;
  private final int maxHeldLines;
  private final Predicate<String> mustKeep;
  private final List<Line> held = new ArrayList<>();
  private long heldBytes;

  /**
   * @param target the rows of a draft replace its collection's too, once it is published
   * @param mustKeep says of a field that no column has filled it so far, and no flag clears it
   * @param maxHeldLines how many lines are looked up together
   */
  ErasureCheck(TidemarkClient client, String target, Predicate<String> mustKeep, int maxHeldLines) {
    this.client = client;
    this.mustKeep = mustKeep;
    this.target = target;
    this.maxHeldLines = Math.min(maxHeldLines, Limits.MAX_IDS);
  }

  /** Asked for each look-up, since others add fields and write while an import runs. */
  private Stream<CollectionStatus> replaced() {
    return Stream.of(target, DraftName.owner(target)).distinct().map(client.admin()::status);
  }

  /** Whether any line could fail it now. */
  boolean isNeeded() {
    return replaced().anyMatch(collection -> !fieldsAtRisk(collection).isEmpty());
  }

  void add(Line line, Consumer<Line> onward) {
    held.add(line);
    heldBytes += line.heapBytes();
    if (held.size() >= maxHeldLines || heldBytes >= MAX_HELD_BYTES) {
      flush(onward);
    }
  }

  /** Passes on the lines that it holds, or those before the one at which it throws. */
  void flush(Consumer<Line> onward) {
    List<Line> lines = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    List<String> ids = lines.stream().filter(Line::isWholeRow).map(Line::id).distinct().toList();
    var erased = new HashMap<String, Set<String>>();
    if (!ids.isEmpty()) {
      replaced().forEach(collection -> findValues(collection, ids, erased));
    }
    for (Line line : lines) {
      if (line.isWholeRow() && erased.containsKey(line.id())) {
        throw refusal(line, erased);
      }
      onward.accept(line);
    }
  }

  private List<String> fieldsAtRisk(CollectionStatus collection) {
    return collection.fields().stream().map(Field::name).filter(mustKeep).toList();
  }

  /** Notes, by id, the fields at risk in which a row has a value. */
  private void findValues(
      CollectionStatus collection, List<String> ids, Map<String, Set<String>> found) {
    List<String> fields = fieldsAtRisk(collection);
    if (fields.isEmpty()) {
      return;
    }
    for (Hit hit : fetch(collection, ids, fields)) {
      for (String field : fields.stream().filter(hit.row().tree()::hasNonNull).toList()) {
        found.computeIfAbsent(hit.id(), _ -> new TreeSet<>()).add(field);
      }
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
            "no column fills %s, and looking for values that the rows would erase failed: %s. To erase any, pass --clear %s"
                .formatted(String.join(", ", fields), e.getMessage(), String.join(",", fields)),
            e);
      }
      return Stream.of(ids.subList(0, ids.size() / 2), ids.subList(ids.size() / 2, ids.size()))
          .flatMap(half -> fetch(collection, half, fields).stream())
          .toList();
    }
  }

  /** It names the fields of the neighbouring rows too, so that one more run is likely enough. */
  private static ImportException refusal(Line first, Map<String, Set<String>> erased) {
    var fields = new TreeSet<String>();
    erased.values().forEach(fields::addAll);
    return new ImportException(
        first.number(),
        ("no column fills %s, and rows such as %s would lose their values there, since a row"
                + " replaces the whole earlier row. To keep them, add the column, or change only"
                + " the input's own fields with --patch, which adds and removes no rows. To erase"
                + " them, pass --clear %s")
            .formatted(
                String.join(", ", fields), Checks.quote(first.id()), String.join(",", fields)));
  }
}
