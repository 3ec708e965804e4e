package dev.tidemark.node.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Takes the files of loaded objects out of the page cache. Linux would give those pages up when it
 * must, but until then a container seems to hold its data twice.
 */
final class SpentPages {
  /** By then Linux has written a new file, and one that was soon replaced has cost no write. */
  static final long AFTER_MS = 60_000;

  private record Copied(Path file, long atMs) {}

  private final Queue<Copied> copied = new ConcurrentLinkedQueue<>();
  private volatile long nowMs;

  /** Any thread may call it. */
  void add(Path file) {
    if (Linux.IS_HERE) {
      copied.add(new Copied(file, nowMs));
    }
  }

  /** One thread calls it, about once a second. It may wait for the disk. */
  void advance(long time) {
    nowMs = time;
    while (!copied.isEmpty() && time - copied.element().atMs() >= AFTER_MS) {
      try {
        Linux.dropCachedPages(copied.remove().file());
      } catch (IOException _) {
        // It has been deleted since, and its pages with it.
      }
    }
  }
}
