package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process from taking some other place for its cluster's store. Only a store that has the
 * cluster's mark is written to or deleted from, and only there does a file count as missing. Bytes
 * that are read need no proof, since they have checksums.
 */
final class ConfinedBackend implements Backend {
  private final Backend backend;
  private final Backend marks;
  private final boolean mountable;
  private volatile StoreId.@Nullable Source source;
  private volatile boolean retriesAreSafe;
  private volatile boolean proven;
  private volatile boolean wasProven;

  /**
   * Starts unconfined.
   *
   * @param marks the same place, for looking at its mark
   * @param mountable whether the place can become another at any moment. If not, uploads go by the
   *     last look, and so cost no further request.
   */
  ConfinedBackend(Backend backend, Backend marks, boolean mountable) {
    this.backend = backend;
    this.marks = marks;
    this.mountable = mountable;
  }

  void confineTo(StoreId.Source wanted) {
    source = wanted;
  }

  boolean hasMark(StoreId id) throws IOException {
    return marks.has(id.key());
  }

  void prove() throws IOException {
    StoreId.Source wanted = source;
    if (wanted == null) {
      return;
    }
    StoreId id = wanted.get();
    boolean marked = hasMark(id);
    proven = marked;
    if (!marked) {
      throw new IOException(
          "this is not the cluster's store, which has the file %s. Mount its volume, or correct --store. %sIf the store is the right one and has lost that file, create it again, empty"
              .formatted(id.key(), mountable ? StoreId.LATE_MOUNT + ". " : ""));
    }
    wasProven = true;
  }

  boolean isMountable() {
    return mountable;
  }

  boolean wasProven() {
    return wasProven;
  }

  @Override
  public void put(String key, Payload payload) throws IOException {
    if (mountable || !proven) {
      prove();
    }
    if (source != null && !retriesAreSafe) {
      backend.requireSafeRetries();
      retriesAreSafe = true;
    }
    backend.put(key, payload);
    if (mountable) {
      prove();
    }
  }

  @Override
  public Multipart multipart() {
    return backend.multipart();
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    Optional<InputStream> range = backend.open(key, offset, length);
    if (range.isPresent() || source == null) {
      return range;
    }
    prove();
    // The volume may have been mounted just before that look.
    return mountable ? backend.open(key, offset, length) : range;
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    prove();
    backend.delete(keys);
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    prove();
    return backend.list(folder, after, limit);
  }

  @Override
  public void close() throws IOException {
    backend.close();
  }
}
