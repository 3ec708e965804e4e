package dev.tidemark.node.load;

import dev.tidemark.api.RawJson;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Keeps one query from ending an engine again and again, as its callers retry it.
 *
 * <p>Nobody can tell which of the open calls ended a process. So each is a suspect, and runs alone
 * until it is answered. One that ends the engine alone is refused for a time that doubles. The
 * refusal is retryable and this node's own, so a query that was only unlucky goes to other copies.
 * See {@code SuspectsTest}.
 */
final class Suspects {
  static final long FIRST_BAN_MS = 60_000;
  private static final long LONGEST_BAN_MS = 24 * 3_600_000L;
  private static final int MAX_KNOWN = 4_096;

  /**
   * Names a call by what it asks, whatever the version. A merge has no shards, and a load asks for
   * its name.
   */
  record Query(long collection, List<Integer> shards, int length, int hash) {
    Query(long collection, List<Integer> shards, RawJson query) {
      this(collection, shards, query.bytes().length, query.hashCode());
    }
  }

  private record Verdict(long banMs, long sinceMs) {}

  private final String engine;
  private final LongSupplier clockMs;
  private final LinkedHashMap<Query, Verdict> known = new LinkedHashMap<>(16, 0.75f, true);

  Suspects(String engine, LongSupplier clockMs) {
    this.engine = engine;
    this.clockMs = clockMs;
  }

  /**
   * Whether it must run alone.
   *
   * @throws TidemarkException if it may not run at all
   */
  synchronized boolean isSuspect(Query query) {
    Verdict verdict = known.get(query);
    if (verdict != null && clockMs.getAsLong() - verdict.sinceMs() < verdict.banMs()) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this query has ended the engine %s twice in a row, and is not run on this node for %d s"
              .formatted(engine, verdict.banMs() / 1_000));
    }
    return verdict != null;
  }

  synchronized void answered(Query query) {
    known.remove(query);
  }

  /** The engine ended while it had the query. */
  synchronized void wasOpenAtTheEnd(Query query, boolean alone) {
    Verdict before = known.get(query);
    if (before == null || alone) {
      long banMs =
          before == null ? 0 : Math.clamp(2 * before.banMs(), FIRST_BAN_MS, LONGEST_BAN_MS);
      known.put(query, new Verdict(banMs, clockMs.getAsLong()));
    }
    if (known.size() > MAX_KNOWN) {
      known.pollFirstEntry();
    }
  }
}
