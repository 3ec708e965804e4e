package dev.tidemark.client;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** What a client remembers of one collection: the newest version seen, and its entries. */
final class KnownCollection {
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String searchPath;
  private final AtomicLong seen = new AtomicLong();
  private volatile List<Node> entries = List.of();
  private volatile long refreshAt = System.nanoTime();

  KnownCollection(String name) {
    searchPath = Calls.collectionPath(name) + "/search";
  }

  String searchPath() {
    return searchPath;
  }

  long seen() {
    return seen.get();
  }

  void saw(long version) {
    seen.accumulateAndGet(version, Math::max);
  }

  List<Node> entries() {
    return entries;
  }

  boolean wantsEntries() {
    return System.nanoTime() - refreshAt >= 0;
  }

  void setEntries(List<Node> latest) {
    entries = latest;
    refreshAt = System.nanoTime() + REFRESH_NANOS;
  }
}
