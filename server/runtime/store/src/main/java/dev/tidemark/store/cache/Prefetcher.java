package dev.tidemark.store.cache;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectTransfer;
import dev.tidemark.store.StreamMeter;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads objects that cannot be loaded yet, with the link and the disk that loads leave unused.
 * Nothing depends on it: a load goes on from whatever it has got. No call waits for I/O.
 */
public final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);

  private static final int MAX_WANTED = 8_192;
  private static final long REVIEW_MS = 150;

  /** Each stream has a thread, also while it waits for its turn. */
  private static final int MAX_STREAMS = 1_024;

  private final ObjectCache cache;
  private final StreamMeter meter;
  private final Executor threads;
  private final long lastsMs;

  private final PrefetchWidth width = new PrefetchWidth();

  /** Each of these is queued, is running, or has had its one attempt. */
  private final Map<StoredObject, Long> wantedUntilMs = new HashMap<>();

  private final SequencedSet<StoredObject> queued = new LinkedHashSet<>();
  private final SequencedMap<StoredObject, FutureTask<?>> running = new LinkedHashMap<>();
  private long reviewAtMs = Long.MIN_VALUE;

  /** An object is wanted, and kept, for {@code lastsMs} after it was last named. */
  public Prefetcher(ObjectCache cache, StreamMeter meter, Executor threads, long lastsMs) {
    this.cache = cache;
    this.meter = meter;
    this.threads = threads;
    this.lastsMs = lastsMs;
  }

  /** Takes objects in the order in which they will be needed. */
  public synchronized void want(List<StoredObject> objects, long nowMs) {
    for (StoredObject object : objects) {
      if (wantedUntilMs.replace(object, nowMs + lastsMs) != null) {
        try (Hold hold = cache.hold(object)) {
          hold.keepFor(lastsMs);
        }
      } else if (wantedUntilMs.size() < MAX_WANTED) {
        wantedUntilMs.put(object, nowMs + lastsMs);
        queued.add(object);
      }
    }
    start();
  }

  /**
   * An object's load begins. A download that is under way goes on for it, since stopping it would
   * waste the bytes in flight.
   *
   * @return what stops that download, to be run when the load ends
   */
  public synchronized Runnable handOver(StoredObject object) {
    wantedUntilMs.remove(object);
    queued.remove(object);
    FutureTask<?> task = running.remove(object);
    return task == null ? () -> {} : () -> task.cancel(true);
  }

  /** To be called several times a second. */
  public synchronized void advance(long nowMs) {
    if (nowMs < reviewAtMs) {
      return;
    }
    reviewAtMs = nowMs + REVIEW_MS;
    wantedUntilMs.entrySet().stream()
        .filter(each -> each.getValue() <= nowMs)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(object -> handOver(object).run());
    width.review(meter.takeSpeed(), running.size(), nowMs);
    while (running.size() > width.get()) {
      Map.Entry<StoredObject, FutureTask<?>> newest = running.pollLastEntry();
      queued.addFirst(newest.getKey());
      newest.getValue().cancel(true);
    }
    start();
  }

  private void start() {
    int streams = running.keySet().stream().mapToInt(ObjectTransfer::streamsFor).sum();
    while (running.size() < width.get() && streams < MAX_STREAMS && !queued.isEmpty()) {
      StoredObject object = queued.removeFirst();
      streams += ObjectTransfer.streamsFor(object);
      var task = new FutureTask<>(() -> fetch(object), true);
      running.put(object, task);
      threads.execute(
          () -> {
            task.run();
            ended(object, task);
          });
    }
  }

  private void fetch(StoredObject object) {
    try (Hold hold = cache.hold(object)) {
      if (cache.hasRoomToKeep(object.length())) {
        hold.keepFor(lastsMs);
        hold.prefetch();
      }
    } catch (IOException e) {
      LOG.debug("Leaving {} to its load: {}", object.id(), e.toString());
    }
  }

  private synchronized void ended(StoredObject object, FutureTask<?> task) {
    if (running.remove(object, task) && !Thread.currentThread().isInterrupted()) {
      start();
    }
  }
}
