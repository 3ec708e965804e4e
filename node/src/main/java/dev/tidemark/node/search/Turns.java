package dev.tidemark.node.search;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The searches that one event loop has read and not yet started. It is confined to that loop.
 *
 * <p>A loop that started each search as it read it would leave the excess in its sockets, where a
 * flood and its neighbours wait alike and nothing can be refused. So it reads first, and starts
 * searches for a short turn between reads. The collection that has used the least time goes next.
 *
 * <p>A burst is waited out. Only a collection whose queue has not emptied for a second is refused,
 * and then only its searches that have waited too long. Since those wait before they are refused, a
 * client that retries at once cannot fill the loop with refusals.
 */
final class Turns {
  static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  static final int MAX_WAITING = 16_384;

  /** A longer gap between two looks at the clock is a pause, and no sign of overload. */
  static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** What to do next after a turn. */
  enum Next {
    IDLE,
    ANOTHER_TURN,
    /** Only resting collections have searches left. */
    REST
  }

  /** A search, of which exactly one method is called. Neither may throw. */
  interface Waiter {
    void start();

    void refuse();
  }

  private record Queued(Waiter waiter, long sinceNanos) {}

  private static final class Tenant {
    final String collection;
    final ArrayDeque<Queued> queue = new ArrayDeque<>(2);
    final long sinceNanos;
    long usedNanos;
    long restsUntilNanos;

    Tenant(String collection, long sinceNanos, long usedNanos) {
      this.collection = collection;
      this.sinceNanos = sinceNanos;
      this.usedNanos = usedNanos;
    }
  }

  private final LongSupplier clock;
  private final BooleanSupplier warm;
  private final Map<String, Tenant> tenants = new LinkedHashMap<>();
  private int waiting;
  private long lastLookNanos;

  /** The time that has passed, without pauses. */
  private long nowNanos;

  /** The usage of the tenant last served. A newcomer starts there, with no credit saved up. */
  private long floorNanos;

  /** No search is refused for having waited until the JVM is {@code warm}. */
  Turns(LongSupplier clock, BooleanSupplier warm) {
    this.warm = warm;
    this.clock = clock;
    this.lastLookNanos = clock.getAsLong();
  }

  void add(String collection, Waiter waiter) {
    tick();
    Tenant tenant = tenants.get(collection);
    if (waiting >= MAX_WAITING || (tenant != null && tenant.queue.size() >= MAX_WAITING / 4)) {
      waiter.refuse();
      return;
    }
    tenant(collection).queue.add(new Queued(waiter, nowNanos));
    waiting++;
  }

  /** Starts none of a collection's searches for a moment, since the cores have no room for them. */
  void rest(String collection) {
    tick();
    tenant(collection).restsUntilNanos = nowNanos + REST_NANOS;
  }

  /** Starts or refuses searches for about {@link #TURN_NANOS}. */
  Next take() {
    tick();
    long endNanos = nowNanos + TURN_NANOS;
    tenants.values().removeIf(this::isDone);
    for (Tenant tenant = leastServed(); tenant != null; tenant = leastServed()) {
      if (nowNanos >= endNanos) {
        return Next.ANOTHER_TURN;
      }
      serve(tenant);
    }
    return waiting == 0 ? Next.IDLE : Next.REST;
  }

  private void serve(Tenant tenant) {
    boolean late = isLate(tenant);
    Waiter waiter = tenant.queue.remove().waiter();
    waiting--;
    floorNanos = Math.max(floorNanos, tenant.usedNanos);
    long startNanos = nowNanos;
    if (late) {
      waiter.refuse();
    } else {
      waiter.start();
    }
    tick();
    tenant.usedNanos += nowNanos - startNanos;
    if (isDone(tenant)) {
      tenants.remove(tenant.collection);
    }
  }

  private @Nullable Tenant leastServed() {
    Tenant least = null;
    for (Tenant tenant : tenants.values()) {
      if (!tenant.queue.isEmpty()
          && (nowNanos >= tenant.restsUntilNanos || isLate(tenant))
          && (least == null || tenant.usedNanos < least.usedNanos)) {
        least = tenant;
      }
    }
    return least;
  }

  private boolean isLate(Tenant tenant) {
    return nowNanos - tenant.sinceNanos > BURST_NANOS
        && nowNanos - tenant.queue.element().sinceNanos() > MAX_WAIT_NANOS
        && warm.getAsBoolean();
  }

  private boolean isDone(Tenant tenant) {
    return tenant.queue.isEmpty() && nowNanos >= tenant.restsUntilNanos;
  }

  private Tenant tenant(String collection) {
    return tenants.computeIfAbsent(collection, name -> new Tenant(name, nowNanos, floorNanos));
  }

  private void tick() {
    long lookNanos = clock.getAsLong();
    nowNanos += Math.min(lookNanos - lastLookNanos, MAX_STEP_NANOS);
    lastLookNanos = lookNanos;
  }
}
