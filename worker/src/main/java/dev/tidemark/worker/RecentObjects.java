package dev.tidemark.worker;

import dev.tidemark.model.StoredObject;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The small objects that this process last built or read, so that gathering fresh seals rarely has
 * to read the store. An object never changes, so nothing here goes stale.
 */
final class RecentObjects {
  /** A map entry and its key, which matter when objects are tiny. */
  private static final int ENTRY_BYTES = 200;

  private final long capacity;
  private final SequencedMap<StoredObject, byte[]> objects = new LinkedHashMap<>(16, 0.75f, true);
  private long held;

  RecentObjects(long capacity) {
    this.capacity = capacity;
  }

  synchronized Optional<byte[]> get(StoredObject object) {
    return Optional.ofNullable(objects.get(object));
  }

  synchronized void put(StoredObject object, byte[] bytes) {
    if (bytes.length > capacity / 16 || objects.put(object, bytes) != null) {
      return;
    }
    held += bytes.length + ENTRY_BYTES;
    while (held > capacity) {
      held -= objects.pollFirstEntry().getValue().length + ENTRY_BYTES;
    }
  }
}
