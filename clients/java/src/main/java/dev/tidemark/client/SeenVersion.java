package dev.tidemark.client;

import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * The newest version seen of one collection, which a search carries. After a create or drop, a
 * search carries none and is confirmed by the coordinators, so that it cannot land on a dropped
 * predecessor.
 */
final class SeenVersion {
  private volatile long newest;
  private volatile long redefinitions;

  /** How many of those came before a search that was confirmed. */
  private volatile long confirmed;

  long newest() {
    return newest;
  }

  synchronized void redefined() {
    redefinitions++;
  }

  /**
   * @param laterPage whether its answer may be of a pinned version, which says nothing of what is
   *     current. It carries the newest all the same, since only a node knows if a cursor is pinned.
   */
  <T> T search(
      long asked,
      boolean carries,
      boolean laterPage,
      LongFunction<T> send,
      ToLongFunction<T> versionOf) {
    long after = redefinitions;
    boolean carry = carries && (asked > 0 || confirmed >= after);
    long before = newest;
    long floor = carry ? Math.max(asked, before) : asked;
    T answer = send.apply(floor);
    long version = versionOf.applyAsLong(answer);
    synchronized (this) {
      if (floor == 0 && !laterPage) {
        // Only a cluster that was made anew confirms an older one.
        newest = version < before ? version : Math.max(newest, version);
        confirmed = Math.max(confirmed, after);
      } else {
        newest = Math.max(newest, version);
      }
    }
    return answer;
  }
}
