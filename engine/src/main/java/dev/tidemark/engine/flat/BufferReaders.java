package dev.tidemark.engine.flat;

import dev.tidemark.engine.buffer.BufferCharge;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what searches have made of one write buffer, as far as its lines have paid for that. The
 * rest goes to the {@link SearchCache}. So a buffer holds no more than its {@link BufferCharge},
 * whatever the analyzers, the rows and the searches are ({@code BufferChargeTest}).
 *
 * <p>Everything here can be made again from the lines, and refers to no stored object.
 */
final class BufferReaders {
  /** A key, an entry and their place in the map. */
  private static final int ENTRY_BYTES = 96;

  /** The {@link #recent} readers are dropped once they take this much. */
  private static final long MOST_RECENT_BYTES = 1 << 20;

  /** Of a segment, a run or the whole buffer. */
  static final class Owner {
    private volatile boolean retired;
  }

  enum Kind {
    DEAD_ROWS,
    LAYERS,
    COLUMN,
    TERMS,
    VECTORS
  }

  /** {@code place} is that of a field. */
  record Key(Owner owner, Kind kind, int place) {}

  private record Entry(Object reader, long bytes) {}

  private static final class Recent {
    final Map<Record, Object> readers = new ConcurrentHashMap<>();
    long bytes;
  }

  private final LongSupplier paidBytes;
  private final SearchCache cache;
  private final Map<Key, Entry> kept = new ConcurrentHashMap<>(2);
  private long keptBytes;
  private volatile boolean usesCache;

  /**
   * Readers for older lengths, which searches ask for a little longer. Any collection ends them.
   */
  private volatile WeakReference<Recent> recent = new WeakReference<>(null);

  private final Object largeStep = new Object();

  BufferReaders(LongSupplier paidBytes, SearchCache cache) {
    this.paidBytes = paidBytes;
    this.cache = cache;
  }

  <T> @Nullable T find(Key key, Class<T> type) {
    Entry entry = kept.get(key);
    if (entry != null) {
      return type.cast(entry.reader);
    }
    return key.owner.retired ? findRecent(key, type) : usesCache ? cache.find(key, type) : null;
  }

  /** In place of any other with that key. {@code bytes} is the most heap that it takes. */
  synchronized void keep(Key key, Object reader, long bytes) {
    if (key.owner.retired) {
      keepRecent(key, reader, bytes);
      return;
    }
    var entry = new Entry(reader, ENTRY_BYTES + bytes);
    Entry old = kept.get(key);
    keptBytes -= old == null ? 0 : old.bytes;
    if (usesCache && old == null) {
      cache.remove(key);
    }
    if (keptBytes + entry.bytes <= paidBytes.getAsLong()) {
      kept.put(key, entry);
      keptBytes += entry.bytes;
    } else {
      usesCache = true;
      cache.keep(key, reader, bytes);
      kept.remove(key);
    }
  }

  synchronized void remove(Key key) {
    Entry old = kept.remove(key);
    if (old != null) {
      keptBytes -= old.bytes;
    } else if (usesCache) {
      cache.remove(key);
    }
  }

  /** Drops the readers of a run that a longer one has replaced. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void retire(Owner owner) {
    owner.retired = true;
    for (var entries = kept.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Key, Entry> each = entries.next();
      if (each.getKey().owner == owner) {
        keptBytes -= each.getValue().bytes;
        entries.remove();
      }
    }
  }

  <T> @Nullable T findRecent(Record key, Class<T> type) {
    Recent known = recent.get();
    return known == null ? null : type.cast(known.readers.get(key));
  }

  synchronized void keepRecent(Record key, Object reader, long bytes) {
    Recent known = recent.get();
    if (known == null || known.bytes > MOST_RECENT_BYTES) {
      known = new Recent();
      recent = new WeakReference<>(known);
    }
    known.readers.put(key, reader);
    known.bytes += ENTRY_BYTES + bytes;
  }

  /**
   * Searches race to make a small reader, and either's will do. But every search of a busy
   * collection would make the same large one, so those take turns, and look for it again first.
   */
  <T> T inTurn(Supplier<T> step) {
    synchronized (largeStep) {
      return step.get();
    }
  }
}
