package dev.tidemark.client;

import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a client remembers of one collection: the newest version seen, its entries and a token. */
final class KnownCollection {
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While searches wait, more copies are likely on their way. */
  private static final long BUSY_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Half a token's life, so that one seldom expires while a write is under way. */
  private static final long TOKEN_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record Given(WriteToken token, long atNanos) {}

  final InFlightWindow window = new InFlightWindow();
  final SeenVersion seen = new SeenVersion();
  private final String searchPath;
  private volatile List<Node> entries = List.of();
  private volatile @Nullable Given given;
  private volatile boolean inOneOfSeveralCells;
  private volatile long refreshedAt = System.nanoTime() - REFRESH_NANOS;

  KnownCollection(String name) {
    searchPath = ApiCalls.collectionPath(name) + "/search";
  }

  String queryPath() {
    return searchPath.replaceFirst("search$", "query");
  }

  String searchesPath() {
    return searchPath + "es";
  }

  String searchPath() {
    return searchPath;
  }

  /** It has been created or dropped, so its entries and token may be a predecessor's. */
  void redefined() {
    seen.redefined();
    given = null;
    setEntries(List.of());
    refreshedAt = System.nanoTime() - REFRESH_NANOS;
  }

  WriteToken writeToken() {
    Given last = given;
    return last == null || System.nanoTime() - last.atNanos() > TOKEN_NANOS
        ? WriteToken.NONE
        : last.token();
  }

  void setWriteToken(@Nullable String header) {
    given = header == null ? null : new Given(WriteToken.parse(header), System.nanoTime());
  }

  List<Node> entries() {
    return entries;
  }

  boolean wantsEntries() {
    return System.nanoTime() - refreshedAt
        >= (window.hasWaiting() ? BUSY_REFRESH_NANOS : REFRESH_NANOS);
  }

  void setEntries(List<Node> latest) {
    entries = latest;
    refreshedAt = System.nanoTime();
    window.fit(latest.size());
  }

  /** Any node of its cell would do, and with one cell that is any node at all. */
  List<Node> entriesForWrites() {
    return inOneOfSeveralCells ? entries : List.of();
  }

  boolean wantsEntriesForWrites() {
    return !inOneOfSeveralCells || wantsEntries();
  }

  /** Only a service of several cells names entries in its reply to a write. */
  void setEntriesForWrites(List<Node> latest) {
    inOneOfSeveralCells = true;
    setEntries(latest);
  }
}
