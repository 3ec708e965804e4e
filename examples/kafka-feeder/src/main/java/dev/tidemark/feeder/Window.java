package dev.tidemark.feeder;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The one stretch of a partition that is in memory. All collections are written from it. */
final class Window {
  private static final long ENTRY_BYTES = 64;

  private record Part(long from, long to, Map<String, List<Entry>> entries, long bytes) {}

  private final Deque<Part> parts = new ArrayDeque<>();
  private long bytes;

  /** Takes what fits of a chunk that follows on. The rest is read again when it is needed. */
  void offer(Chunk chunk, long maxBytes) {
    if (parts.isEmpty() || end() == chunk.from()) {
      take(chunk, maxBytes, 0);
    }
  }

  void replaceBy(Chunk chunk, long maxBytes) {
    dropBelow(Long.MAX_VALUE);
    take(chunk, maxBytes, 1);
  }

  /** A fetch is bounded only while it is compressed, so whole ones filled the heap. */
  private void take(Chunk chunk, long maxBytes, int leastRecords) {
    long size = 0;
    long to = chunk.to();
    int count = 0;
    for (var record : chunk.records()) {
      long more = ENTRY_BYTES + record.serializedValueSize();
      if (count++ >= leastRecords && bytes + size + more > maxBytes) {
        to = record.offset();
        break;
      }
      size += more;
    }
    if (to > chunk.from()) {
      parts.add(new Part(chunk.from(), to, chunk.below(to).byCollection(), size));
      bytes += size;
    }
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
