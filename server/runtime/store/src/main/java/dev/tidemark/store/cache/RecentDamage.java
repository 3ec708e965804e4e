package dev.tidemark.store.cache;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Counts the files that have gone bad, until there has been none for a while. */
final class RecentDamage {
  /** The file is mended in seconds, and an operator must still hear of the disk. */
  static final long SHOWN_MS = TimeUnit.MINUTES.toMillis(15);

  private final Path dir;
  private final LongSupplier clockMs;
  private long files;
  private long lastAtMs;

  RecentDamage(Path dir, LongSupplier clockMs) {
    this.dir = dir;
    this.clockMs = clockMs;
  }

  synchronized void note() {
    files = isRecent() ? files + 1 : 1;
    lastAtMs = clockMs.getAsLong();
  }

  synchronized Optional<String> warning() {
    return isRecent()
        ? Optional.of(
            "%d of its files in %s were damaged, unreadable or gone, and have been dropped; check that disk"
                .formatted(files, dir))
        : Optional.empty();
  }

  private boolean isRecent() {
    return files > 0 && clockMs.getAsLong() - lastAtMs < SHOWN_MS;
  }
}
