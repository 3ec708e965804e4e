package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.WriteLog;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive's store, with room set aside in files that hold nothing. A dropped collection's files
 * are deleted only once the archive has the drop, and a full store would never take that. So a
 * write that fails while a drop waits gives room back, and is tried again ({@code
 * ArchiveTest.aDropMakesRoomInAFullStore}).
 *
 * <p>The room is as much as the archive can come to need, unless the collections take less. No drop
 * could then free as much as the archive is waiting to write.
 */
final class ReservedRoom implements ArchiveStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReservedRoom.class);

  /** It also gives the drop's deletes time to happen, before the room is taken again. */
  static final long PERIOD_MS = 30_000;

  private final ArchiveStore store;
  private final UnarchivedLog log;
  private final LongSupplier unixTimeMs;
  private volatile long changedAtMs;
  private volatile long sizedAtPosition;
  private volatile boolean isBroached;
  private volatile long emptiedForDrop;

  ReservedRoom(ArchiveStore store, UnarchivedLog log, LongSupplier unixTimeMs) {
    this.store = store;
    this.log = log;
    this.unixTimeMs = unixTimeMs;
  }

  /** It gives back a file at a time, since a worker may take any room that it finds. */
  @Override
  public ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException {
    for (int held = -1; ; held--) {
      try {
        return store.serve(request);
      } catch (IOException e) {
        long drop = log.lastUnarchivedDrop();
        if (!(request instanceof ArchiveRequest.Put) || drop == 0 || drop == emptiedForDrop) {
          throw e;
        }
        held = held < 0 ? filesHeld() : held;
        if (held == 0) {
          emptiedForDrop = drop;
          throw e;
        }
        if (!isBroached) {
          LOG.info("The archive uses its reserved room to record a drop, since {}", e.getMessage());
        }
        isBroached = true;
        keepOnly(held - 1, held);
      }
    }
  }

  /** Now and then, while the catalog changes, sets aside as much as it calls for. */
  void resizeIfDue(ArchiveProgress progress, Supplier<CatalogImage> catalog) throws IOException {
    if (log.lastUnarchivedDrop() > 0) {
      return;
    }
    if (isBroached) {
      keepOnly(0, filesHeld());
      isBroached = false;
    }
    long nowMs = unixTimeMs.getAsLong();
    if (progress.position() == sizedAtPosition || Math.abs(nowMs - changedAtMs) < PERIOD_MS) {
      return;
    }
    changedAtMs = nowMs;
    CatalogImage image = catalog.get();
    int wanted = filesFor(Math.min(usedBytes(image), mostNeeded(progress, image)));
    if (!has(wanted - 1)) {
      for (int file = filesHeld(); file < wanted && log.lastUnarchivedDrop() == 0; file++) {
        byte[] noise = new byte[bytesOf(file)]; // A store may compress what it is given.
        new SplittableRandom(file).nextBytes(noise);
        var _ = store.put(key(file), noise, null);
      }
    } else if (has(wanted)) {
      keepOnly(wanted, filesHeld());
    }
    sizedAtPosition = progress.position();
  }

  private static long usedBytes(CatalogImage catalog) {
    return catalog.collections().stream()
        .flatMap(state -> FileUse.needed(state).stream())
        .mapToLong(StoredObject::length)
        .sum();
  }

  /** Enough for all the log that can wait, or for a snapshot whose tails have grown by as much. */
  private long mostNeeded(ArchiveProgress progress, CatalogImage catalog) {
    long pages =
        SplitImage.of(catalog).logs().values().stream().mapToLong(WriteLog::heapBytes).sum();
    return progress.snapshot().bytes() + pages + 2 * log.maxBytes();
  }

  /** Files are added and deleted only at the end. */
  private int filesHeld() throws IOException {
    int held = 0;
    while (has(held)) {
      held++;
    }
    return held;
  }

  private boolean has(int file) throws IOException {
    return store.get(key(file), 1).isPresent();
  }

  private void keepOnly(int kept, int held) throws IOException {
    changedAtMs = unixTimeMs.getAsLong();
    for (int file = held - 1; file >= kept; file--) {
      store.delete(List.of(key(file)));
    }
  }

  private static int filesFor(long bytes) {
    int files = 1;
    for (long left = bytes - bytesOf(0); left > 0; files++) {
      left -= bytesOf(files);
    }
    return files;
  }

  /** They have 1, 2 and 4 MiB, and then 8 MiB each. */
  private static int bytesOf(int file) {
    return 1 << (20 + Math.min(file, 3));
  }

  /** It sorts before every generation's files, and belongs to none. */
  private static String key(int file) {
    return DATA + "0.reserved-" + file;
  }
}
