package dev.tidemark.core.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * A limit that collections share. None may hold more than stays free, so one alone gets half, and
 * any number of greedy ones leave as much to the rest as each of them has. Any thread may use it.
 */
public final class Shares {
  private final long limit;
  private final Map<String, Long> held = new HashMap<>();
  private long total;

  public Shares(long limit) {
    this.limit = limit;
  }

  /** The rule itself: whether a collection may have {@code own} when all have {@code total}. */
  public static boolean allows(long own, long total, long limit) {
    return own <= limit - total;
  }

  public synchronized boolean tryTake(String collection, long amount) {
    long own = held.getOrDefault(collection, 0L) + amount;
    return allows(own, total + amount, limit) && take(collection, amount);
  }

  /**
   * For amounts that may be larger than a share. A collection's first need only fit, and one that
   * is alone always does.
   */
  public synchronized boolean tryTakeOrFirst(String collection, long amount) {
    boolean fitsFirst = !held.containsKey(collection) && (total == 0 || total + amount <= limit);
    return fitsFirst ? take(collection, amount) : tryTake(collection, amount);
  }

  private boolean take(String collection, long amount) {
    held.merge(collection, amount, Long::sum);
    total += amount;
    return true;
  }

  public synchronized void release(String collection, long amount) {
    held.computeIfPresent(collection, (_, own) -> own == amount ? null : own - amount);
    total -= amount;
  }
}
