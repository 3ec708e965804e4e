package dev.tidemark.cli.imports;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.util.UUID;
import java.util.function.Function;

/** Saves a source's rows into a collection, and keeps count of what is saved. */
public final class Import {
  private final Batches batches;
  private final UnknownIds unknownIds;

  public Import(TidemarkClient client, String collection, int batchRows, int parallel) {
    unknownIds = new UnknownIds(client, collection);
    batches =
        new Batches(
            lines -> client.writeAsync(collection, lines, UUID.randomUUID().toString()),
            batchRows,
            parallel);
  }

  /** At a bad row, saves all the rows before it and then throws. */
  public void run(RowSource source, CollectionSpec spec, Function<Field, CollectionSpec> addField) {
    try {
      source.forEach(
          spec,
          line -> {
            if (source.patches()) {
              unknownIds.add(line);
            }
            batches.add(line);
          },
          batches::flush,
          addField);
    } finally {
      batches.flush();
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
