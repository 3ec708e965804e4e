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
import java.time.Duration;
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
 *
 * <p>A draft's lines are judged by what its publish will do. An upsert of a row that the draft
 * lacks is all of that row, and will replace the collection's.
 */
final class ErasureCheck {
  private static final long MAX_HELD_BYTES = 4 << 20;

  private final TidemarkClient client;
  private final String target;
  private final RowSource source;
  private final NamedById named;
  private final int batchRows;
  private final Duration timeout;
  private final List<Line> held = new ArrayList<>();
  private long heldBytes;

  /**
   * @param target the rows of a draft replace its collection's too, once it is published
   * @param batchRows the most lines of a stream that it may hold back
   */
  ErasureCheck(
      TidemarkClient client,
      String target,
      RowSource source,
      NamedById named,
      int batchRows,
      Duration timeout) {
    this.timeout = timeout;
    this.client = client;
    this.target = target;
    this.source = source;
    this.named = named;
    this.batchRows = batchRows;
  }

  /** Judges a whole file, or the first rows of a stream, before any is saved. */
  void compareAhead(CollectionSpec spec) {
    if ((source.keepsOtherFields() && !isPublished())
        || replaced()
            .allMatch(collection -> fieldsAtRisk(collection, source::leavesOut).isEmpty())) {
      return;
    }
    source.peekRepeats(spec, named::add);
    source.peek(
        spec,
        line -> {
          if (holdIsFullWith(line)) {
            flush(_ -> {});
          }
        });
    flush(_ -> {});
  }

  /** Takes the next line of an input that is checked as it is saved. */
  void add(Line line, Consumer<Line> onward) {
    named.add(line);
    if (holdIsFullWith(line) || held.size() >= batchRows) {
      flush(onward);
    }
  }

  /** Passes on the lines that it holds, or those before the one at which it throws. */
  void flush(Consumer<Line> onward) {
    List<Line> lines = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    Function<Line, Stream<String>> atRisk = valuesAtRisk(lines);
    Function<Line, Stream<String>> erased =
        line -> atRisk.apply(line).filter(field -> erasesUnasked(line, field));
    for (Line line : lines) {
      if (erased.apply(line).findAny().isPresent()) {
        throw refusal(line, lines.stream().flatMap(erased).distinct().sorted().toList());
      }
      onward.accept(line);
    }
  }

  private boolean erasesUnasked(Line line, String field) {
    return leavesOut(line, field) && !named.surelyReplaces(line, field);
  }

  private boolean leavesOut(Line line, String field) {
    return mayReplaceRow(line) && !line.named().contains(field);
  }

  private boolean mayReplaceRow(Line line) {
    return isPublished() ? line.makesRow() : line.isWholeRow();
  }

  private boolean isPublished() {
    return source.replaces() || DraftName.isDraft(target);
  }

  private ImportException refusal(Line at, List<String> fields) {
    return new ImportException(
        at.number(),
        ("rows such as %s leave out %s, and would lose their values there, since a row replaces"
                + " the whole earlier row. To keep them, put those values in the input, or %s. To"
                + " erase them, pass --clear %s, or --clear '*' if this input is the only source of"
                + " every field")
            .formatted(
                Checks.quote(at.id()),
                String.join(", ", fields),
                wayToKeep(),
                String.join(",", fields)));
  }

  private String wayToKeep() {
    String way = "change only the input's own fields with --upsert or --patch";
    if (source.replaces()) {
      return way + " in place of --replace, which also keeps the rows that the input lacks";
    }
    return isPublished() ? way + ", in a draft that was made without --empty" : way;
  }

  private boolean holdIsFullWith(Line line) {
    held.add(line);
    heldBytes += line.heapBytes();
    return held.size() >= Limits.MAX_IDS || heldBytes >= MAX_HELD_BYTES;
  }

  /** For each line, those of the fields left out that have a value in a row which it replaces. */
  private Function<Line, Stream<String>> valuesAtRisk(List<Line> lines) {
    List<String> ids = lines.stream().filter(this::mayReplaceRow).map(Line::id).distinct().toList();
    if (ids.isEmpty()) {
      return _ -> Stream.empty();
    }
    Predicate<String> isLeftOut = field -> lines.stream().anyMatch(line -> leavesOut(line, field));
    List<Map<String, Set<String>>> stored =
        replaced().map(each -> findValues(each, ids, fieldsAtRisk(each, isLeftOut))).toList();
    Set<String> inDraft = DraftName.isDraft(target) ? stored.getFirst().keySet() : Set.of();
    return line ->
        line.upsert() && inDraft.contains(line.id())
            ? Stream.empty()
            : stored.stream().flatMap(byId -> byId.getOrDefault(line.id(), Set.of()).stream());
  }

  /** Asked for each look-up, since others add fields and write while an import runs. */
  private Stream<CollectionStatus> replaced() {
    return Stream.of(target, DraftName.owner(target)).distinct().map(client.admin()::status);
  }

  private List<String> fieldsAtRisk(CollectionStatus collection, Predicate<String> isLeftOut) {
    List<String> fields = collection.fields().stream().map(Field::name).toList();
    source.cleared().learn(fields);
    return fields.stream()
        .filter(field -> !source.cleared().include(field) && isLeftOut.test(field))
        .toList();
  }

  /** By id, those of the fields in which the stored row has a value. */
  private Map<String, Set<String>> findValues(
      CollectionStatus collection, List<String> ids, List<String> fields) {
    var found = new HashMap<String, Set<String>>();
    for (Hit hit : fields.isEmpty() ? List.<Hit>of() : fetch(collection, ids, fields)) {
      Set<String> values = found.computeIfAbsent(hit.id(), _ -> new HashSet<>());
      fields.stream().filter(hit.row().tree()::hasNonNull).forEach(values::add);
    }
    return found;
  }

  /** A search ends at its own timeout, whatever the client's is. */
  private List<Hit> hitsOf(String collection, SearchRequest search) {
    long start = System.nanoTime();
    while (true) {
      try {
        return client.search(collection, search).hits();
      } catch (TidemarkException e) {
        if (!e.code().retryable() || System.nanoTime() - start >= timeout.toNanos()) {
          throw e;
        }
      }
    }
  }

  /** No filter can ask whether a text or a vector exists, so the values themselves are fetched. */
  private List<Hit> fetch(CollectionStatus collection, List<String> ids, List<String> fields) {
    var search = SearchRequest.builder().ids(ids).select(fields).limit(ids.size());
    try {
      return hitsOf(collection.name(), search.minChange(collection.saved()).build());
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_LARGE || ids.size() == 1) {
        throw new ImportException(
            "rows leave out %s, and looking for values that they would erase failed: %s. Try again, or to erase any, pass --clear %s"
                .formatted(String.join(", ", fields), e.getMessage(), String.join(",", fields)),
            e);
      }
      return Stream.of(ids.subList(0, ids.size() / 2), ids.subList(ids.size() / 2, ids.size()))
          .flatMap(half -> fetch(collection, half, fields).stream())
          .toList();
    }
  }
}
