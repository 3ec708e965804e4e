package dev.tidemark.cli.imports;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Field;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Saves a source's rows into a collection, and keeps count of what is saved. */
public final class Import {
  private final TidemarkClient client;
  private final String collection;
  private final int batchRows;
  private final NamedById named;
  private final Batches batches;
  private final UnknownIds unknownIds;
  private @Nullable ErasureCheck streamCheck;
  private List<String> ownFields = List.of();

  public Import(TidemarkClient client, String collection, int batchRows, int parallel) {
    this.client = client;
    this.collection = collection;
    this.batchRows = batchRows;
    // A look-up may not see the batches that are under way, so their ids must be remembered.
    named = new NamedById((parallel + 3L) * batchRows);
    unknownIds = new UnknownIds(client, collection);
    batches =
        new Batches(
            lines -> client.writeAsync(collection, lines, UUID.randomUUID().toString()),
            batchRows,
            parallel);
  }

  /**
   * Throws if a row would {@linkplain ErasureCheck erase values} in {@code existing}. Of a stream
   * only the first rows can be checked now, so the rest are as they come.
   */
  public void keepValuesOf(String existing, RowSource source, CollectionSpec spec) {
    var check = new ErasureCheck(client, existing, source, named, batchRows);
    check.compareAhead(spec);
    streamCheck = source.isStream() ? check : null;
  }

  /** Other feeds may join a stream, so its rows are checked even in a collection that it made. */
  public void created(String made, RowSource source, List<Field> fields) {
    if (source.isStream()) {
      streamCheck = new ErasureCheck(client, made, source, named, batchRows);
    } else {
      ownFields = namesOf(fields);
    }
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
    RowSource.Checked all = source.checkToEnd(start, define, line -> check(line, _ -> {}));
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
    var unnamed = new UnnamedFields(source, ownFields, named);
    // A publish carries over what other feeds write meanwhile, so a draft takes rows whole.
    boolean isDraft = DraftName.isDraft(collection);
    Consumer<Line> save =
        line -> {
          if (source.patches()) {
            unknownIds.add(line);
          }
          if (!isDraft && batches.isBetweenBatches() && !source.keepsOtherFields()) {
            unnamed.use(namesOf(client.admin().status(collection).fields()));
          }
          batches.add(isDraft ? line : unnamed.keptBy(line));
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
      source.forEach(spec, line -> check(line, save), flush, addField);
    } finally {
      flush.run();
    }
  }

  private void check(Line line, Consumer<Line> onward) {
    if (streamCheck == null) {
      onward.accept(line);
    } else {
      streamCheck.add(line, onward);
    }
  }

  private void flushCheck(Consumer<Line> onward) {
    if (streamCheck != null) {
      streamCheck.flush(onward);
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
