package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The claims that wait for room on one node. One that only waits its turn is on the lists of all
 * its nodes, so none of them gives its room to a later claim meanwhile.
 */
public final class Waitlist {
  private final List<Shortage> waiters = new ArrayList<>();

  void add(Shortage waiter) {
    waiters.add(waiter);
  }

  void remove(ReplicaSet collection) {
    if (!waiters.isEmpty()) {
      waiters.removeIf(waiter -> waiter.collection().equals(collection));
    }
  }

  /** Some room has come free. */
  void wake() {
    for (Shortage waiter : waiters) {
      if (waiter.bytes() > 0) {
        waiter.collection().wake();
      }
    }
  }

  /**
   * What a replacement that has waited since then must leave free: the load of the first claim that
   * does not queue, and of the oldest replacement ahead of it. The order is the same on all nodes,
   * so two claims never wait for each other.
   */
  long loadAhead(long since) {
    Shortage first = null;
    Shortage oldest = null;
    for (Shortage each : waiters) {
      if (each.lasting()) {
        continue;
      }
      if (!each.claim().queues()) {
        first = first == null ? each : first;
      } else if (each.since() < (oldest == null ? since : oldest.since())) {
        oldest = each;
      }
    }
    return (first == null ? 0 : first.claim().load())
        + (oldest == null ? 0 : oldest.claim().load());
  }

  /** The most that a claim which waits its turn needs beside all that is kept. */
  long beside() {
    return most(waiter -> waiter.lasting() || waiter.isOptional() ? 0 : waiter.claim().beside());
  }

  /** The most that such a claim lacks for good, unless it is optional. */
  long lacking(Predicate<Shortage.Subject> test) {
    return most(
        waiter ->
            waiter.lasting() && !waiter.isOptional() && test.test(waiter.subject())
                ? waiter.bytes()
                : 0);
  }

  long leastOptionalLack() {
    return waiters.stream()
        .filter(waiter -> waiter.lasting() && waiter.isOptional())
        .mapToLong(Shortage::bytes)
        .min()
        .orElse(0);
  }

  /** Whether a copy of this collection lacks room here for good. */
  boolean lacksCopyOf(ReplicaSet collection) {
    return most(
            waiter ->
                waiter.lasting() && waiter.isOfCopy() && waiter.collection().equals(collection)
                    ? waiter.bytes()
                    : 0)
        > 0;
  }

  public boolean hasOthersThan(ReplicaSet collection) {
    return most(waiter -> waiter.collection().equals(collection) ? 0 : waiter.bytes()) > 0;
  }

  private long most(ToLongFunction<Shortage> bytes) {
    long most = 0;
    for (Shortage waiter : waiters) {
      most = Math.max(most, bytes.applyAsLong(waiter));
    }
    return most;
  }
}
