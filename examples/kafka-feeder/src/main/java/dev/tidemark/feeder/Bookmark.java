package dev.tidemark.feeder;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the feeder knows of one partition. It spares a restart from reading all of that again, and
 * shows what Kafka has lost meanwhile.
 *
 * @param scanned every record below this offset is accounted for in {@code collections}
 * @param last the last record below it, if one is known
 */
record Bookmark(
    int format, long scanned, @Nullable Mark last, Map<String, Track.Stored> collections) {
  static final int FORMAT = 2;

  /** A collection that had reached its position here needed no record below the offset. */
  private record Format1(long offset, Map<String, Long> positions, Map<String, Long> firsts) {
    Bookmark upgraded() {
      var tracks = new HashMap<String, Track.Stored>();
      firsts.forEach(
          (name, first) -> {
            long at = positions.getOrDefault(name, 0L);
            long next = Math.max(at, offset);
            tracks.put(
                name,
                new Track.Stored(
                    first,
                    false,
                    at,
                    at,
                    next,
                    0,
                    0,
                    0,
                    Track.NO_CHANGE,
                    Map.of(),
                    Map.of(),
                    null));
          });
      tracks.keySet().removeIf(name -> !Chunk.isCollection(name));
      return new Bookmark(FORMAT, offset, null, tracks);
    }
  }

  static Bookmark at(long offset) {
    return new Bookmark(FORMAT, offset, null, Map.of());
  }

  static Bookmark read(Path file) {
    return switch (JsonFiles.read(file, JsonNode.class).path("format").asInt(1)) {
      case 1 -> JsonFiles.read(file, Format1.class).upgraded();
      case FORMAT -> JsonFiles.read(file, Bookmark.class);
      default -> throw new IllegalStateException("a later release wrote " + file);
    };
  }
}
