package dev.tidemark.engine.flat;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What searches have worked out of segments that do not store it. It takes a fixed part of a node's
 * allowance, and whatever has gone unused for longest makes room for the next.
 */
final class SearchCache {
  private static final long ROOM_BYTES = 48 << 20;
  private static final int ENTRY_BYTES = 512;

  private record Entry(Object value, long bytes) {}

  private final SequencedMap<Record, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long roomBytes;
  private long heldBytes;

  /** Held while something large is built, so that only one is at a time. */
  final Object largeBuild = new Object();

  SearchCache() {
    this(ROOM_BYTES);
  }

  SearchCache(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  synchronized <T> @Nullable T find(Record key, Class<T> type) {
    Entry entry = entries.get(key);
    return entry == null ? null : type.cast(entry.value);
  }

  synchronized void remove(Record key) {
    Entry entry = entries.remove(key);
    heldBytes -= entry == null ? 0 : entry.bytes;
  }

  /** {@code value} must not refer to an object's bytes, which may be freed before it. */
  synchronized void keep(Record key, Object value, long bytes) {
    var entry = new Entry(value, ENTRY_BYTES + bytes);
    if (entries.putIfAbsent(key, entry) == null) {
      heldBytes += entry.bytes;
    }
    while (heldBytes > roomBytes) {
      heldBytes -= entries.pollFirstEntry().getValue().bytes;
    }
  }
}
