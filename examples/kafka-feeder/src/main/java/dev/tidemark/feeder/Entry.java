package dev.tidemark.feeder;

import dev.tidemark.api.Json;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/** A record that names a collection and has a value. */
@SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
record Entry(long offset, long timestamp, byte[] lines) {
  /** Tells it from another record of its collection that was later given its offset. */
  long mark() {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(timestamp).flip());
    checksum.update(lines);
    return checksum.getValue();
  }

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
