package dev.tidemark.node.http;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.relay.RowLookup;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Gives a second attempt to deletes with revisions that a full node or a quota has refused. Such a
 * delete stays in memory even if it finds no row, and the catalog knows no ids, so it keeps them
 * all out of the room that empties a node. Those that do find their rows may use it ({@code
 * MemoryTest}).
 */
record RevisedDeletes(HttpService service) {
  private record Line(
      @Nullable String id,
      @JsonProperty("_delete") @Nullable Boolean delete,
      @JsonProperty("_revision") @Nullable Long revision,
      @JsonProperty("_if") @JsonDeserialize(using = Present.class) @Nullable Boolean condition) {}

  /** Builds nothing of a value, since no worker may have checked its size yet. */
  static final class Present extends ValueDeserializer<Boolean> {
    @Override
    public Boolean deserialize(JsonParser parser, DeserializationContext context) {
      parser.skipChildren();
      return true;
    }
  }

  private static final ObjectReader LINES =
      Json.UNCHECKED_LINES
          .readerFor(Line.class)
          .without(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Any other write is passed on once. */
  CompletableFuture<Long> write(String collection, Lines lines, Arrival arrival) {
    return service
        .write(collection, lines, arrival)
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof TidemarkException why
                        && (why.code() == ErrorCode.NO_ROOM || why.code() == ErrorCode.OVER_QUOTA)
                    ? CompletableFuture.supplyAsync(
                        () -> again(collection, lines, arrival, why), Thread::startVirtualThread)
                    : CompletableFuture.failedFuture(failure));
  }

  private long again(String collection, Lines lines, Arrival arrival, TidemarkException refusal) {
    try {
      if (!findsRows(collection, lines.body())) {
        throw refusal;
      }
    } catch (JacksonException | CompletionException | TidemarkException _) {
      throw refusal; // It is retryable, and so stands if the rows cannot be sought now.
    }
    return Failures.await(service.write(collection, lines.findingRows(), arrival));
  }

  /** Whether these are all deletes, not all plain, and each that has a revision has a row. */
  private boolean findsRows(String collection, byte[] body) {
    var rows = new RowLookup(service::search);
    var ids = new HashSet<String>();
    boolean edits = false;
    try (MappingIterator<Line> lines = LINES.readValues(body)) {
      while (lines.hasNextValue()) {
        Line line = lines.nextValue();
        if (line == null || line.id() == null || !Boolean.TRUE.equals(line.delete())) {
          return false;
        }
        edits |= line.revision() != null || line.condition() != null;
        if (line.revision() != null && ids.add(line.id()) && ids.size() == Limits.MAX_IDS) {
          if (!rows.allExist(collection, ids)) {
            return false;
          }
          ids.clear();
        }
      }
    }
    return edits && (ids.isEmpty() || rows.allExist(collection, ids));
  }
}
