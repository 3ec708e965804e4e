package dev.tidemark.cli.imports;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.cli.imports.Erasures.Loss;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stops an input that would erase more of a field's values by leaving it out than it has rows that
 * name the field.
 *
 * <p>A row replaces the whole earlier row, so a catalogue without stock erased what the stock feed
 * had written. But leaving a key out is also how JSON ends a discount, so the rows that name a
 * field are weighed against those that lose it. Only rows that the collection has count: a new
 * product's first stock says nothing of the others'. See {@code ImportErasureTest}.
 */
final class ErasureCheck {
  private static final long MAX_HELD_BYTES = 4 << 20;

  private final TidemarkClient client;
  private final String target;
  private final RowSource source;
  private final int batchRows;
  private final List<Line> held = new ArrayList<>();
  private long heldBytes;

  /** The rows that were compared ahead, and that replace a stored one. */
  private final NamedFields ahead = new NamedFields();

  /** The rows that a stream has passed on, which the collection thus has too. */
  private final NamedFields passed = new NamedFields();

  private final Erasures streamed = new Erasures();
  private final Set<String> remarked = new HashSet<>();

  /**
   * @param target the rows of a draft replace its collection's too, once it is published
   * @param batchRows the most lines of a stream that it may hold back
   */
  ErasureCheck(TidemarkClient client, String target, RowSource source, int batchRows) {
    this.client = client;
    this.target = target;
    this.source = source;
    this.batchRows = batchRows;
  }

  /** Judges a whole file, or the first rows of a stream, before any is saved. */
  void compareAhead(CollectionSpec spec) {
    if (replaced().allMatch(collection -> fieldsAtRisk(collection, source::leavesOut).isEmpty())) {
      return;
    }
    var erasures = new Erasures();
    Runnable compareHeld = () -> compare(release(), source::leavesOut, ahead, erasures);
    source.peek(
        spec,
        line -> {
          if (holdIsFullWith(line)) {
            compareHeld.run();
          }
        });
    compareHeld.run();
    List<Loss> refused = erasures.above(ahead::rowsNaming);
    if (!refused.isEmpty()) {
      throw Erasures.refusal(Erasures.firstOf(refused), refused);
    }
    erasures.all().forEach(this::remark);
  }

  /** Takes the next line of a stream. */
  void add(Line line, Consumer<Line> onward) {
    if (holdIsFullWith(line) || held.size() >= batchRows) {
      flush(onward);
    }
  }

  /** Passes on the lines that it holds, or those before the one at which it throws. */
  void flush(Consumer<Line> onward) {
    List<Line> lines = release();
    var replacing = new NamedFields();
    Map<String, Set<String>> stored =
        compare(
            lines,
            field -> lines.stream().anyMatch(line -> line.leavesOut(field)),
            replacing,
            streamed);
    // The rows that were compared ahead come by again, and must not count twice.
    List<Loss> refused =
        streamed.above(
            field ->
                Math.max(
                    ahead.rowsNaming(field),
                    passed.rowsNaming(field) + replacing.rowsNaming(field)));
    streamed.all().stream().filter(loss -> !refused.contains(loss)).forEach(this::remark);
    for (Line line : lines) {
      for (Loss loss : refused) {
        if (line.leavesOut(loss.field())
            && stored.getOrDefault(line.id(), Set.of()).contains(loss.field())) {
          throw Erasures.refusal(line, refused);
        }
      }
      onward.accept(line);
      passed.add(line);
    }
  }

  private boolean holdIsFullWith(Line line) {
    held.add(line);
    heldBytes += line.heapBytes();
    return held.size() >= Limits.MAX_IDS || heldBytes >= MAX_HELD_BYTES;
  }

  private List<Line> release() {
    List<Line> lines = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    return lines;
  }

  private void remark(Loss loss) {
    if (remarked.add(loss.field())) {
      source.doubt(loss.remark());
    }
  }

  /**
   * Counts the last line for each stored row into {@code replacing} and {@code erasures}.
   *
   * @return for each of those rows, the fields at risk in which it has a value
   */
  private Map<String, Set<String>> compare(
      List<Line> lines, Predicate<String> isLeftOut, NamedFields replacing, Erasures erasures) {
    var last = new LinkedHashMap<String, Line>();
    lines.stream().filter(Line::isWholeRow).forEach(line -> last.put(line.id(), line));
    List<String> ids = List.copyOf(last.keySet());
    var stored = new HashMap<String, Set<String>>();
    if (!ids.isEmpty()) {
      replaced()
          .forEach(
              collection ->
                  findValues(collection, ids, fieldsAtRisk(collection, isLeftOut), stored));
    }
    for (Line line : last.values()) {
      Set<String> values = stored.get(line.id());
      if (values != null) {
        replacing.add(line);
        erasures.add(line, values);
      }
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
