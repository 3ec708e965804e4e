package dev.tidemark.feeder;

import dev.tidemark.api.Json;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/** A record that names a collection and has a value. */
@SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
record Entry(long offset, long timestamp, byte[] lines) {
  /** The rows that it changes, if it can be read. */
  Optional<Set<String>> ids() {
    try (MappingIterator<JsonNode> each =
        Json.REPLIES.readerFor(JsonNode.class).readValues(lines)) {
      var ids = new HashSet<String>();
      each.forEachRemaining(line -> ids.add(line.path("id").asString("")));
      return Optional.of(ids);
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }
}
