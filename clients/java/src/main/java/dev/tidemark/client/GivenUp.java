package dev.tidemark.client;

import dev.tidemark.api.FenceRequest;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * The calls about one collection that this client has given up, and has yet to fence. Until then an
 * attempt of one may take effect, and would undo a later call. So no later call is sent.
 */
final class GivenUp {
  /** Each has the number of its last giving up, and stays until a later fence is answered. */
  private final Map<String, Long> keys = new ConcurrentHashMap<>();

  private final AtomicLong givingsUp = new AtomicLong();
  private final ReentrantLock fencing = new ReentrantLock();
  private final BiConsumer<FenceRequest, Duration> send;

  GivenUp(BiConsumer<FenceRequest, Duration> send) {
    this.send = send;
  }

  void add(String key) {
    keys.put(key, givingsUp.incrementAndGet());
  }

  /** Fences them all, or throws. Threads that come together share one request. */
  void fence(long deadline) {
    if (keys.isEmpty()) {
      return;
    }
    lock(deadline);
    try {
      while (!keys.isEmpty()) {
        fenceSome(deadline);
      }
    } finally {
      fencing.unlock();
    }
  }

  /** A key that is given up again while its fence is under way must stay. */
  private void fenceSome(long deadline) {
    Map<String, Long> some =
        keys.entrySet().stream()
            .limit(FenceRequest.MAX_KEYS)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    send.accept(
        new FenceRequest(List.copyOf(some.keySet())),
        Duration.ofNanos(deadline - System.nanoTime()));
    some.forEach(keys::remove);
  }

  private void lock(long deadline) {
    try {
      if (!fencing.tryLock(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw new TidemarkException(
            ErrorCode.TIMEOUT, "an earlier call that was given up could not be fenced in time");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "interrupted", e);
    }
  }
}
