package dev.tidemark.node.search;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchCall;
import dev.tidemark.model.Sha256;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The last pages of pinned cursors, for readers whose reply was lost. The pin itself ends at once,
 * so that its version is freed on time. Any thread may use it.
 */
final class LastPages {
  /** As long as a reader may take between any other two pages. */
  private static final long KEPT_MS = 60_000;

  private static final long MAX_BYTES = 16 << 20;

  /** Stands for a page's key and its place in the map. */
  private static final int OVERHEAD_BYTES = 4_096;

  @SuppressWarnings("ArrayRecordComponent")
  record Page(long collectionId, byte[] json, long atMs) {}

  /** It has only a digest, since a parsed request can take megabytes ({@code LastPagesTest}). */
  private record Key(String collection, String request) {
    Key(String collection, SearchCall request) {
      this(
          collection,
          HexFormat.of()
              .formatHex(Sha256.of(Json.write(request.withTimeoutMs(1).withMinVersion(0)))));
    }
  }

  private final SequencedMap<Key, Page> oldestFirst = new LinkedHashMap<>();
  private long bytes;

  synchronized void keep(String collection, SearchCall request, Page page) {
    if (oldestFirst.putIfAbsent(new Key(collection, request), page) == null) {
      bytes += page.json().length + OVERHEAD_BYTES;
    }
    trim(page.atMs());
  }

  synchronized Optional<Page> find(String collection, SearchCall request, long nowMs) {
    trim(nowMs);
    return Optional.ofNullable(oldestFirst.get(new Key(collection, request)));
  }

  private void trim(long nowMs) {
    while (!oldestFirst.isEmpty()
        && (bytes > MAX_BYTES || nowMs - oldestFirst.firstEntry().getValue().atMs() > KEPT_MS)) {
      bytes -= oldestFirst.pollFirstEntry().getValue().json().length + OVERHEAD_BYTES;
    }
  }
}
