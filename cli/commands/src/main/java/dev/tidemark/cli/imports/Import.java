package dev.tidemark.cli.imports;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Saves a source's rows into a collection, and keeps count of what is saved. */
public final class Import {
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(5);

  private final TidemarkClient client;
  private final String collection;
  private final int batchRows;
  private final Duration lookUpTimeout;
  private final NamedById named;
  private final SplittingSink inParts;
  private final Batches batches;
  private final UnknownIds unknownIds;
  private @Nullable ErasureCheck check;
  private boolean upserts;

  public Import(
      TidemarkClient client,
      String collection,
      int batchRows,
      int parallel,
      Duration lookUpTimeout,
      LongSupplier roomRefusals) {
    this.lookUpTimeout = lookUpTimeout;
    this.client = client;
    this.collection = collection;
    this.batchRows = batchRows;
    // A look-up may not see the batches that are under way, so their ids must be remembered.
    named = new NamedById((parallel + 3L) * batchRows);
    unknownIds = new UnknownIds(client, collection);
    Batches.Sink whole =
        lines -> client.writeAsync(collection, lines, UUID.randomUUID().toString());
    inParts = new SplittingSink(whole, roomRefusals, WAIT_FOR_ROOM);
    batches = new Batches(lines -> (upserts ? inParts : whole).write(lines), batchRows, parallel);
  }

  /** To be called first, after {@link RowSource#fit}. Throws for a row that cannot be sent. */
  public void prepare(RowSource source, CollectionSpec spec) {
    if (!source.isStream()) {
      named.expectOnly(source.repeats());
    }
    if (sendsRowsAsUpserts(source)) {
      new UnnamedFields(source, named).checkAhead(spec);
    }
  }

  /**
   * Throws if a row would {@linkplain ErasureCheck erase values} in {@code existing}. Of a stream
   * only the first rows can be checked now, so the rest are as they come.
   */
  public void keepValuesOf(String existing, RowSource source, CollectionSpec spec) {
    check = new ErasureCheck(client, existing, source, named, batchRows, lookUpTimeout);
    check.compareAhead(spec);
  }

  /** Other feeds may join a stream, so its rows are checked even in a collection that it made. */
  public void created(String made, RowSource source) {
    check = new ErasureCheck(client, made, source, named, batchRows, lookUpTimeout);
  }

  private static List<String> namesOf(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  /** For a dry run: goes on from {@link RowSource#fit} to the end of a stream. */
  public RowSource.Checked checkToEnd(
      RowSource source, RowSource.Checked start, Function<List<Field>, CollectionSpec> define) {
    if (!source.isStream()) {
      return start;
    }
    RowSource.Checked all = source.checkToEnd(start, define, line -> check(source, line, _ -> {}));
    flushCheck(_ -> {});
    return all;
  }

  /** At a bad row, saves all the rows before it and then throws. */
  public void run(
      RowSource source,
      RowSource.Checked checked,
      CollectionSpec spec,
      Function<Field, CollectionSpec> addField) {
    batches.expect(checked.rows(), checked.bytes());
    var unnamed = new UnnamedFields(source, named);
    upserts = sendsRowsAsUpserts(source);
    Consumer<Line> save =
        line -> {
          if (source.patches()) {
            unknownIds.add(line);
          }
          if (upserts && batches.isBetweenBatches() && !source.cleared().areNone()) {
            unnamed.learn(namesOf(client.admin().status(collection).fields()));
          }
          batches.add(upserts ? unnamed.keptBy(line) : line);
        };
    Runnable flush =
        () -> {
          try {
            flushCheck(save);
          } finally {
            batches.flush();
          }
        };
    try {
      source.forEach(spec, line -> check(source, line, save), flush, addField);
    } finally {
      flush.run();
    }
    CollectionSpec now = client.admin().buildRules(collection).spec();
    batches.requireKept(last -> inParts.changesOf(last).stream().anyMatch(now::hasLost));
  }

  /** No other feed writes to the draft of --replace, and its publish carries their writes over. */
  private static boolean sendsRowsAsUpserts(RowSource source) {
    return !source.keepsOtherFields() && !source.replaces() && !source.cleared().areAll();
  }

  /** A file was checked before. */
  private void check(RowSource source, Line line, Consumer<Line> onward) {
    if (check != null && source.isStream()) {
      check.add(line, onward);
      return;
    }
    if (upserts && source.mayRepeat(line.id())) {
      named.add(line);
    }
    onward.accept(line);
  }

  private void flushCheck(Consumer<Line> onward) {
    if (check != null) {
      check.flush(onward);
    }
  }

  public UnknownIds unknownIds() {
    return unknownIds;
  }

  /** Sends nothing more, and says what is saved. Any thread may call it. */
  public Saved halt() {
    return batches.halt();
  }
}
