package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive's store, with room set aside in files that hold nothing. A dropped collection's files
 * are deleted only once the archive has the drop, and a full store would never take that. So a
 * write that fails while a drop waits gives the room back, and is tried again ({@code
 * ArchiveTest.aDropMakesRoomInAFullStore}).
 */
final class ReservedRoom implements ArchiveStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReservedRoom.class);

  /** The collections take this many times the room that is set aside. */
  private static final int USED_PER_RESERVED = 16;

  /** It also gives the drop's deletes time to happen, before the room is taken again. */
  static final long PERIOD_MS = 30_000;

  private final ArchiveStore store;
  private final UnarchivedLog log;
  private final LongSupplier unixTimeMs;
  private volatile long changedAtMs;
  private volatile long sizedAtPosition;
  private volatile long spentOnDrop;

  ReservedRoom(ArchiveStore store, UnarchivedLog log, LongSupplier unixTimeMs) {
    this.store = store;
    this.log = log;
    this.unixTimeMs = unixTimeMs;
  }

  @Override
  public ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException {
    try {
      return store.serve(request);
    } catch (IOException e) {
      long drop = log.lastUnarchivedDrop();
      if (!(request instanceof ArchiveRequest.Put) || drop == 0 || drop == spentOnDrop) {
        throw e;
      }
      changedAtMs = unixTimeMs.getAsLong();
      store.delete(keysFrom(0));
      spentOnDrop = drop;
      LOG.info("The archive uses its reserved room to record a drop, since {}", e.getMessage());
      return store.serve(request);
    }
  }

  /** Now and then, while the catalog changes, sets aside as much as it calls for. */
  void resizeIfDue(ArchiveProgress progress, Supplier<CatalogImage> catalog) throws IOException {
    long nowMs = unixTimeMs.getAsLong();
    if (progress.position() == sizedAtPosition
        || log.lastUnarchivedDrop() > 0
        || Math.abs(nowMs - changedAtMs) < PERIOD_MS) {
      return;
    }
    changedAtMs = nowMs;
    int files = filesFor(Math.min(usedBytes(catalog.get()) / USED_PER_RESERVED, mostBytes()));
    if (store.get(key(files), 1).isPresent()) {
      store.delete(keysFrom(files));
    }
    for (int file = 0; file < files; file++) {
      if (store.get(key(file), 1).isEmpty()) {
        byte[] noise = new byte[bytesOf(file)]; // A store may compress what it is given.
        new SplittableRandom(file).nextBytes(noise);
        var _ = store.put(key(file), noise, null);
      }
    }
    sizedAtPosition = progress.position();
  }

  private static long usedBytes(CatalogImage catalog) {
    return catalog.collections().stream()
        .flatMap(state -> FileUse.needed(state).stream())
        .mapToLong(StoredObject::length)
        .sum();
  }

  /** Enough for all the log that can wait, or for a snapshot whose tails are as large. */
  private long mostBytes() {
    return 2 * log.maxBytes();
  }

  private List<String> keysFrom(int first) {
    return IntStream.range(first, filesFor(mostBytes())).mapToObj(ReservedRoom::key).toList();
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
