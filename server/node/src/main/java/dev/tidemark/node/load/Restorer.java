package dev.tidemark.node.load;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.ObjectCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts objects that the store has lost back from this node. It is asked again if that fails. */
final class Restorer {
  private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

  private final ObjectStore store;
  private final ObjectCache cache;
  private final Executor thread;
  private final Set<StoredObject> underWay = ConcurrentHashMap.newKeySet();

  Restorer(ObjectStore store, ObjectCache cache, Executor thread) {
    this.store = store;
    this.cache = cache;
    this.thread = thread;
  }

  /** Puts it back from {@code bytes}, or without those from its file, if it has one. */
  void restore(StoredObject object, @Nullable ByteBuffer bytes) {
    if (!underWay.add(object)) {
      return;
    }
    thread.execute(
        () -> {
          try {
            if (bytes == null) {
              putBack(object, cache.fileOf(object));
            } else {
              putBack(object, bytes);
            }
          } catch (IOException | IllegalStateException e) { // Or it was freed meanwhile.
            LOG.warn("Cannot put {} back into the store: {}", object.id(), e.toString());
          } finally {
            underWay.remove(object);
          }
        });
  }

  private void putBack(StoredObject object, ByteBuffer bytes) throws IOException {
    Path file = cache.newTemporary();
    try {
      ObjectCache.write(file, bytes);
      putBack(object, file);
    } finally {
      ObjectCache.delete(file);
    }
  }

  private void putBack(StoredObject object, Path file) throws IOException {
    if (Files.exists(file)) {
      store.restore(object, file);
      LOG.warn("Put {} back into the store", object.id());
    }
  }
}
