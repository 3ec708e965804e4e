package dev.tidemark.worker;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects that the jobs of a publish share, mapped from scratch files. Each of those jobs looks
 * a few ids up in the same rows, and writers wait for the last. While each fetched the rows anew, a
 * large collection was never published beside a stream of patches ({@code KeptInputsTest}).
 *
 * <p>An object goes a while after the last job that named it. Those that no running job names never
 * take more of the disk than is left free.
 */
final class KeptInputs {
  /** Each takes a mapping, of which Linux gives a process 65,530, and the JVM ends without one. */
  static final int MAX_IDLE = 16_384;

  /** Fetches an object, checks it and maps it. */
  interface Loader {
    ByteBuffer load(StoredObject object, Arena mappings) throws IOException;
  }

  private static final class Entry {
    /** The running jobs that name it. It and {@link #lastLease} are guarded by the whole. */
    int users;

    @Nullable Lease lastLease;
    volatile @Nullable Arena arena;
    private @Nullable ByteBuffer bytes;

    synchronized ByteBuffer bytes(StoredObject object, Loader loader) throws IOException {
      if (bytes == null) {
        Arena mapping = Arena.ofShared();
        try {
          bytes = loader.load(object, mapping);
          arena = mapping;
        } finally {
          if (bytes == null) {
            mapping.close();
          }
        }
      }
      return bytes.duplicate();
    }
  }

  private final Executor later;
  private final LongSupplier freeBytes;

  private final Map<StoredObject, Entry> entries = new HashMap<>();

  /** Those that no running job names. The one that was released longest ago comes first. */
  private final SequencedSet<StoredObject> idle = new LinkedHashSet<>();

  private long idleBytes;

  /**
   * @param later runs its tasks once an unused object has been kept for long enough
   * @param freeBytes what is left of the scratch disk
   */
  KeptInputs(Executor later, LongSupplier freeBytes) {
    this.later = later;
    this.freeBytes = freeBytes;
  }

  /** One job's hold on the objects that it may read. */
  final class Lease implements AutoCloseable {
    private final Set<StoredObject> objects;

    private Lease(Set<StoredObject> objects) {
      this.objects = objects;
    }

    boolean has(StoredObject object) {
      return objects.contains(object);
    }

    /** The bytes are valid until the lease is closed. */
    ByteBuffer read(StoredObject object, Loader loader) throws IOException {
      Entry known = find(object);
      if (known != null && known.arena != null) {
        return known.bytes(object, loader);
      }
      // A fetch may outlast its job, so it has a lease of its own.
      try (Lease _ = lease(List.of(object))) {
        return Objects.requireNonNull(find(object)).bytes(object, loader);
      }
    }

    @Override
    public void close() {
      if (!objects.isEmpty()) {
        release(this);
        later.execute(() -> expire(this));
      }
    }
  }

  synchronized Lease lease(Collection<StoredObject> objects) {
    var lease = new Lease(new HashSet<>(objects));
    for (StoredObject object : lease.objects) {
      entries.computeIfAbsent(object, _ -> new Entry()).users++;
      idleBytes -= idle.remove(object) ? object.length() : 0;
    }
    return lease;
  }

  private synchronized @Nullable Entry find(StoredObject object) {
    return entries.get(object);
  }

  private synchronized void release(Lease lease) {
    for (StoredObject object : lease.objects) {
      Entry entry = Objects.requireNonNull(entries.remove(object));
      entry.lastLease = lease;
      if (--entry.users > 0 || entry.arena != null) {
        entries.put(object, entry);
        idleBytes += entry.users == 0 && idle.add(object) ? object.length() : 0;
      }
    }
    makeRoom(0);
  }

  private synchronized void expire(Lease lease) {
    for (StoredObject object : lease.objects) {
      Entry entry = entries.get(object);
      if (entry != null && entry.users == 0 && lease.equals(entry.lastLease)) {
        drop(object);
      }
    }
  }

  /** To be called before any job writes so many bytes to the scratch disk. */
  synchronized void makeRoom(long bytes) {
    if (idle.isEmpty()) {
      return;
    }
    long free = freeBytes.getAsLong() - bytes;
    while (!idle.isEmpty() && (idleBytes > free || idle.size() > MAX_IDLE)) {
      StoredObject oldest = idle.getFirst();
      drop(oldest);
      free += oldest.length();
    }
  }

  private void drop(StoredObject object) {
    Objects.requireNonNull(Objects.requireNonNull(entries.remove(object)).arena).close();
    idle.remove(object);
    idleBytes -= object.length();
  }
}
