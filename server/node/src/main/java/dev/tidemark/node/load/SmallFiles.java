package dev.tidemark.node.load;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.cache.Hold;
import dev.tidemark.store.cache.ObjectCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives small objects, which live on the heap, a file in the {@link ObjectCache} too. A node that
 * has restarted could otherwise neither serve nor put back one that the store has lost
 * (NodeProcessTest). No load or free waits for the disk, and at most one step waits for each
 * object.
 */
final class SmallFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFiles.class);

  /**
   * What is still to be done for an object.
   *
   * @param bytes to write, or null to delete
   * @param mayExist whether it may have a file already
   */
  @SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
  private record Step(byte @Nullable [] bytes, boolean mayExist) {}

  private final ObjectCache cache;
  private final Map<StoredObject, Step> steps = new LinkedHashMap<>();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("small-files").factory());
  private boolean working;

  /** Confined to its thread. */
  private final Map<StoredObject, Hold> holds = new HashMap<>();

  SmallFiles(ObjectCache cache) {
    this.cache = cache;
  }

  /** The coordinators' log has the others, and no store can lose them. */
  static boolean covers(StoredObject object) {
    return object.isSmall() && !object.inLog();
  }

  synchronized void keep(StoredObject object, byte[] bytes) {
    add(object, new Step(bytes, steps.containsKey(object)));
  }

  synchronized void delete(StoredObject object) {
    Step waiting = steps.remove(object);
    if (waiting == null || waiting.mayExist()) {
      add(object, new Step(null, true));
    }
  }

  private void add(StoredObject object, Step step) {
    steps.put(object, step);
    if (!working && !thread.isShutdown()) {
      working = true;
      thread.execute(this::work);
    }
  }

  private synchronized Map.@Nullable Entry<StoredObject, Step> next() {
    working = !steps.isEmpty();
    if (!working) {
      return null;
    }
    StoredObject first = steps.keySet().iterator().next();
    return Map.entry(first, steps.remove(first));
  }

  private void work() {
    for (var next = next(); next != null; next = next()) {
      byte[] bytes = next.getValue().bytes();
      if (bytes == null) {
        Optional.ofNullable(holds.remove(next.getKey())).ifPresent(Hold::close);
      } else {
        write(next.getKey(), bytes);
      }
    }
  }

  private void write(StoredObject object, byte[] bytes) {
    Hold hold = holds.computeIfAbsent(object, cache::hold);
    hold.keepFor(0);
    try {
      hold.write(ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      LOG.debug("Cannot keep {} on the disk: {}", object.id(), e.toString());
    }
  }

  /** Finishes what is still to be done. */
  @Override
  public void close() {
    synchronized (this) {
      thread.shutdown();
    }
    thread.close();
  }
}
