package dev.tidemark.node.load;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What workers have sent ahead, until a load takes it. Small objects wait on the heap, as part of
 * the fixed allowance. Larger ones wait in files, and are charged to the part of the budget that is
 * free: they are refused without it, and dropped as soon as a load needs it. Both are also dropped
 * after a while, since their change may never be saved, or their load may have gone to the store.
 */
final class Deliveries {
  static final long KEPT_MS = 10_000;

  private static final int SMALL_BYTES = 2 << 20;
  private static final long MAX_FILED_BYTES = 64 << 20;

  /** An object's file, from its first parcel on. */
  private static final class Arriving {
    final Path file;
    final long begunAtMs;
    final CompletableFuture<Path> whole = new CompletableFuture<>();
    long missing;

    Arriving(Path file, long length, long nowMs) {
      this.file = file;
      this.missing = length;
      this.begunAtMs = nowMs;
    }
  }

  private record Came(StoredObject object, long atMs) {}

  private final DiskCache cache;
  private final RecentObjects small = new RecentObjects(SMALL_BYTES);

  // Guarded by this.
  private final SequencedMap<StoredObject, Arriving> files = new LinkedHashMap<>();

  /** The small ones, oldest first, taken or not. */
  private final Queue<Came> came = new ArrayDeque<>();

  /** Those of the loads under way. */
  private final Map<StoredObject, Arriving> taken = new HashMap<>();

  private long filedBytes;
  private long roomBytes;
  private long nowMs;

  Deliveries(DiskCache cache) {
    this.cache = cache;
  }

  /** Keeps a delivery. Its files are written on {@code threads}. */
  CompletableFuture<?> receive(List<Delivery.Parcel> parcels, Executor threads) {
    var writes = new ArrayList<CompletableFuture<?>>();
    for (Delivery.Parcel parcel : parcels) {
      if (parcel.object().isSmall()) {
        keepSmall(parcel);
      } else {
        Arriving arriving = admit(parcel);
        writes.add(CompletableFuture.runAsync(() -> write(arriving, parcel), threads));
      }
    }
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void keepSmall(Delivery.Parcel parcel) {
    small.put(parcel.object(), parcel.bytes());
    came.add(new Came(parcel.object(), nowMs));
  }

  private synchronized Arriving admit(Delivery.Parcel parcel) {
    StoredObject object = parcel.object();
    Arriving arriving = files.getOrDefault(object, taken.get(object));
    if (arriving == null) {
      if (parcel.offset() > 0 || filedBytes + object.length() > roomBytes) {
        throw new TidemarkException(
            ErrorCode.OVERLOADED, "the node keeps no more of this delivery");
      }
      arriving = new Arriving(cache.newPartial(), object.length(), nowMs);
      files.put(object, arriving);
      filedBytes += object.length();
    }
    return arriving;
  }

  private static void write(Arriving arriving, Delivery.Parcel parcel) {
    boolean last;
    synchronized (arriving) {
      if (arriving.whole.isDone()) {
        return;
      }
      try (var file = new RandomAccessFile(arriving.file.toFile(), "rw")) {
        file.seek(parcel.offset());
        file.write(parcel.bytes());
      } catch (IOException e) {
        arriving.whole.cancel(false);
        throw new TidemarkException(ErrorCode.UNAVAILABLE, "the node's disk is failing", e);
      }
      arriving.missing -= parcel.bytes().length;
      last = arriving.missing == 0;
    }
    if (last) {
      arriving.whole.complete(arriving.file);
    }
  }

  /**
   * A small object's bytes. A damaged delivery says nothing about the store, and is passed over.
   */
  byte @Nullable [] takeSmall(StoredObject object) {
    return small.take(object).filter(sent -> object.matches(ByteBuffer.wrap(sent))).orElse(null);
  }

  /**
   * The file of a large object, which is not verified and may never come. Its charge is now the
   * load's, which must {@link #release} it.
   */
  synchronized CompletableFuture<Path> take(StoredObject object) {
    Arriving arriving = files.remove(object);
    if (arriving == null) {
      arriving = new Arriving(cache.newPartial(), object.length(), nowMs);
    } else {
      filedBytes -= object.length();
    }
    taken.put(object, arriving);
    return arriving.whole;
  }

  /** Deletes what was taken, unless the load has moved its file. It may wait for the disk. */
  void release(StoredObject object) {
    Arriving arriving;
    synchronized (this) {
      arriving = taken.remove(object);
    }
    if (arriving != null) {
      delete(arriving);
    }
  }

  /** Drops the oldest while they are too old, or do not fit into the budget's {@code freeBytes}. */
  synchronized void trim(long freeBytes, long time, Executor threads) {
    roomBytes = Math.min(freeBytes, MAX_FILED_BYTES);
    nowMs = time;
    while (!came.isEmpty() && nowMs - came.element().atMs() > KEPT_MS) {
      var _ = small.take(came.remove().object());
    }
    while (!files.isEmpty()
        && (filedBytes > roomBytes || nowMs - files.firstEntry().getValue().begunAtMs > KEPT_MS)) {
      Map.Entry<StoredObject, Arriving> oldest = files.pollFirstEntry();
      filedBytes -= oldest.getKey().length();
      threads.execute(() -> delete(oldest.getValue()));
    }
  }

  private static void delete(Arriving arriving) {
    synchronized (arriving) {
      arriving.whole.cancel(false);
      DiskCache.delete(arriving.file);
    }
  }
}
