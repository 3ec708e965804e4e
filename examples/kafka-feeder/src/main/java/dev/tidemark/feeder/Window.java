package dev.tidemark.feeder;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The one stretch of a partition that is in memory. All collections are written from it. */
final class Window {
  private static final int ENTRY_BYTES = 64;

  private record Part(long from, long to, Map<String, List<Entry>> entries, long bytes) {}

  private final Deque<Part> parts = new ArrayDeque<>();
  private long bytes;

  /** Takes a chunk that follows on, if there is room. Any other is read again when it is needed. */
  void offer(Chunk chunk, long maxBytes) {
    if (parts.isEmpty() || (end() == chunk.from() && bytes < maxBytes)) {
      long size =
          chunk.records().stream().mapToLong(it -> ENTRY_BYTES + it.serializedValueSize()).sum();
      parts.add(new Part(chunk.from(), chunk.to(), chunk.byCollection(), size));
      bytes += size;
    }
  }

  void replaceBy(Chunk chunk) {
    dropBelow(Long.MAX_VALUE);
    offer(chunk, 0);
  }

  void dropBelow(long offset) {
    while (!parts.isEmpty() && parts.getFirst().to() <= offset) {
      bytes -= parts.removeFirst().bytes();
    }
  }

  boolean covers(long offset) {
    return !parts.isEmpty() && parts.getFirst().from() <= offset && offset < end();
  }

  long end() {
    return parts.getLast().to();
  }

  /** A collection's records from an offset on, with none left out between them. */
  Stream<Entry> entries(String collection, long from) {
    return parts.stream()
        .filter(part -> covers(from) && part.to() > from)
        .flatMap(part -> part.entries().getOrDefault(collection, List.of()).stream())
        .filter(entry -> entry.offset() >= from);
  }
}
