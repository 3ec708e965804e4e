package dev.tidemark.node.http;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that requests or replies hold.
 *
 * <p>Room is only lent to a client that the node has to wait for. A few connections that declare a
 * body and never finish it would otherwise get every other call refused (StalledClientsTest). So
 * when the room is full, such a client gives way: to anyone once it is late, and to a smaller
 * request at once.
 */
final class ByteBudget {
  /** A client is late after this long, and a second more for each MiB that has passed. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NANOS_PER_BYTE = GRACE_NANOS >> 20;

  private final long limit;
  private final boolean smallGoesFirst;
  private final AtomicLong used = new AtomicLong();
  private final Set<Share> lent = ConcurrentHashMap.newKeySet();

  private ByteBudget(long limit, boolean smallGoesFirst) {
    this.limit = limit;
    this.smallGoesFirst = smallGoesFirst;
  }

  static ByteBudget forRequests(long limit) {
    return new ByteBudget(limit, true);
  }

  /** The work behind a reply is done, so it gives way only when its client is late. */
  static ByteBudget forReplies(long limit) {
    return new ByteBudget(limit, false);
  }

  Share share() {
    return new Share();
  }

  long used() {
    return used.get();
  }

  /** One request's or reply's part of the room. */
  final class Share {
    private final AtomicLong held = new AtomicLong();
    private long sinceNanos;
    private volatile long lateNanos;
    private volatile @Nullable Runnable eviction;

    /** One that is alone always fits, so that a small heap slows large writes and forbids none. */
    void growTo(long bytes) {
      long more = bytes - held.get();
      while (!tryTake(more, Math.max(limit, bytes))) {
        if (!evictFor(this, bytes)) {
          throw new TidemarkException(
              ErrorCode.OVERLOADED, "this node has too many requests under way");
        }
      }
      held.addAndGet(more);
    }

    /**
     * Says that the node waits for the client.
     *
     * @param eviction may then run once, on any thread, after the room has been taken back
     */
    void awaitClient(long bytesPassed, Runnable eviction) {
      boolean first = this.eviction == null;
      sinceNanos = first ? System.nanoTime() : sinceNanos;
      lateNanos = sinceNanos + GRACE_NANOS + bytesPassed * NANOS_PER_BYTE;
      this.eviction = eviction;
      if (first) {
        lent.add(this);
      }
    }

    /** As {@link #awaitClient}, for room that may be lent and kept in turn. */
    void lend(Runnable eviction) {
      if (!lent.contains(this)) {
        lateNanos = System.nanoTime() + GRACE_NANOS;
        this.eviction = eviction;
        lent.add(this);
      }
    }

    /** The client has done its part. */
    void keep() {
      if (eviction != null) {
        lent.remove(this);
      }
    }

    void release() {
      keep();
      used.addAndGet(-held.getAndSet(0));
    }
  }

  /**
   * What does not fit is never counted, or it would get other loops' requests refused
   * (ByteBudgetTest).
   */
  private boolean tryTake(long bytes, long most) {
    return used.getAndUpdate(now -> now + bytes <= most ? now + bytes : now) + bytes <= most;
  }

  /** Takes the room of the client that is latest, or closest to being late. */
  private boolean evictFor(Share asker, long bytes) {
    long now = System.nanoTime();
    Optional<Share> victim =
        lent.stream()
            .filter(share -> !share.equals(asker))
            .filter(
                share ->
                    now - share.lateNanos > 0 || (smallGoesFirst && share.held.get() > 2 * bytes))
            .min(Comparator.comparingLong(share -> share.lateNanos - now));
    if (victim.isPresent() && lent.remove(victim.get())) {
      victim.get().release();
      Objects.requireNonNull(victim.get().eviction).run();
    }
    return victim.isPresent();
  }
}
