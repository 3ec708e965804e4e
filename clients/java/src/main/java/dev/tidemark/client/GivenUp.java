package dev.tidemark.client;

import dev.tidemark.api.FenceRequest;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;

/**
 * The calls about one collection that this client has given up, and has yet to fence. Until then an
 * attempt of one may take effect, and would undo a later call. So no later call is sent.
 */
final class GivenUp {
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final ReentrantLock fencing = new ReentrantLock();
  private final BiConsumer<FenceRequest, Duration> send;

  GivenUp(BiConsumer<FenceRequest, Duration> send) {
    this.send = send;
  }

  void add(String key) {
    keys.add(key);
  }

  /** Fences them all, or throws. Threads that come together share one request. */
  void fence(long deadline) {
    if (keys.isEmpty() && !fencing.isLocked()) {
      return;
    }
    lock(deadline);
    try {
      while (!keys.isEmpty()) {
        fence(keys.stream().limit(FenceRequest.MAX_KEYS).toList(), deadline);
      }
    } finally {
      fencing.unlock();
    }
  }

  /** A key that is given up again while its fence is under way must stay. */
  private void fence(List<String> some, long deadline) {
    some.forEach(keys::remove);
    try {
      send.accept(new FenceRequest(some), Duration.ofNanos(deadline - System.nanoTime()));
    } catch (TidemarkException e) {
      keys.addAll(some);
      throw e;
    }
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
