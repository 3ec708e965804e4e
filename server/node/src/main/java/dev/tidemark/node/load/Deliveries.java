package dev.tidemark.node.load;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.cache.Hold;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.nio.ByteBuffer;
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
 * the fixed allowance. Larger ones wait in the cache, and are charged to the part of the budget
 * that is free: they are refused without it, and dropped as soon as a load needs it. Both are also
 * dropped after a while, since their change may never be saved, or their load may have gone to the
 * store.
 */
final class Deliveries {
  static final long KEPT_MS = 10_000;

  private static final int SMALL_BYTES = 2 << 20;
  private static final long MAX_FILED_BYTES = 64 << 20;

  /** A large object, from its first parcel or the start of its load on. */
  private static final class Arriving {
    final Hold hold;
    final long begunAtMs;

    /** The write of its latest parcel. The cache takes bytes only in order. */
    CompletableFuture<?> written = CompletableFuture.completedFuture(null);

    Arriving(Hold hold, long nowMs) {
      this.hold = hold;
      this.begunAtMs = nowMs;
    }
  }

  private record Came(StoredObject object, long atMs) {}

  private final ObjectCache cache;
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

  Deliveries(ObjectCache cache) {
    this.cache = cache;
  }

  /** Keeps a delivery. Its files are written on {@code threads}. */
  CompletableFuture<?> receive(List<Delivery.Parcel> parcels, Executor threads) {
    var writes = new ArrayList<CompletableFuture<?>>();
    for (Delivery.Parcel parcel : parcels) {
      if (parcel.object().isSmall()) {
        keepSmall(parcel);
      } else {
        writes.add(keepLarge(parcel, threads));
      }
    }
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void keepSmall(Delivery.Parcel parcel) {
    small.put(parcel.object(), parcel.bytes());
    came.add(new Came(parcel.object(), nowMs));
  }

  private synchronized CompletableFuture<?> keepLarge(Delivery.Parcel parcel, Executor threads) {
    StoredObject object = parcel.object();
    Arriving arriving = files.getOrDefault(object, taken.get(object));
    if (arriving == null) {
      if (parcel.offset() > 0 || filedBytes + object.length() > roomBytes) {
        throw new TidemarkException(
            ErrorCode.OVERLOADED, "the node keeps no more of this delivery");
      }
      arriving = new Arriving(cache.hold(object), nowMs);
      files.put(object, arriving);
      filedBytes += object.length();
    }
    Hold hold = arriving.hold;
    arriving.written = arriving.written.thenRunAsync(() -> write(hold, parcel), threads);
    return arriving.written;
  }

  private static void write(Hold hold, Delivery.Parcel parcel) {
    try {
      hold.offer(parcel.offset(), parcel.bytes());
    } catch (IOException e) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the node's disk is failing", e);
    }
  }

  /**
   * A small object's bytes. A damaged delivery says nothing about the store, and is passed over.
   */
  byte @Nullable [] takeSmall(StoredObject object) {
    return small.take(object).filter(sent -> object.matches(ByteBuffer.wrap(sent))).orElse(null);
  }

  /**
   * A large object's load has begun, and has its charge. It takes parcels until {@link #release}.
   */
  synchronized void take(StoredObject object) {
    Arriving arriving = files.remove(object);
    if (arriving == null) {
      arriving = new Arriving(cache.hold(object), nowMs);
    } else {
      filedBytes -= object.length();
    }
    taken.put(object, arriving);
  }

  /** The load has ended, and still has its own hold. */
  void release(StoredObject object) {
    Arriving arriving;
    synchronized (this) {
      arriving = taken.remove(object);
    }
    if (arriving != null) {
      arriving.hold.close();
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
      threads.execute(oldest.getValue().hold::close);
    }
  }
}
