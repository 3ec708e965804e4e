package dev.tidemark.coordinator.disk;

import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Says that the cluster has a store, to a member that has yet to replay its catalog. Only the
 * file's presence counts, so no damage can change what it says.
 */
public final class MarkFile {
  private final Path file;
  private final LongSupplier catalog;
  private boolean known;

  /** {@code catalog} gives the mark that is committed, or 0. */
  public MarkFile(Path file, LongSupplier catalog) {
    this.file = file;
    this.catalog = catalog;
    known = Files.exists(file);
  }

  /** Whether the cluster has marked a store. It saves that when it is news. */
  public synchronized boolean isMarked() {
    if (!known && catalog.getAsLong() != 0) {
      try {
        DurableFiles.replace(file, _ -> {});
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      known = true;
    }
    return known;
  }
}
