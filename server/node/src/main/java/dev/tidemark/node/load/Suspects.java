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
 * Only one that has crashed the engines of two nodes is refused by all ({@link CrashNews}). See
 * {@code SuspectsTest}.
 */
final class Suspects {
  static final long FIRST_BAN_MS = 60_000;
  private static final long LONGEST_BAN_MS = 24 * 3_600_000L;
  private static final int MAX_KNOWN = 4_096;

  /**
   * Names a call by what it asks, whatever the version. A merge has no shards, and a load or open
   * asks for its new objects.
   */
  record Query(long collection, List<Integer> shards, int length, int hash) {
    Query(long collection, List<Integer> shards, RawJson query) {
      this(collection, shards, query.bytes().length, query.hashCode());
    }
  }

  private record Verdict(long banMs, long sinceMs, boolean elsewhere) {}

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

  /**
   * The engine ended while it had the query. Gives the ban that other copies should hear of, which
   * is 0 unless the query has crashed another's engine before.
   */
  synchronized long wasOpenAtTheEnd(Query query, boolean alone) {
    Verdict before = known.get(query);
    if (before == null) {
      note(query, 0, false);
    } else if (alone) {
      long banMs = Math.clamp(2 * before.banMs(), FIRST_BAN_MS, LONGEST_BAN_MS);
      note(query, banMs, before.elsewhere());
      return before.elsewhere() ? banMs : 0;
    }
    return 0;
  }

  /** Another node's engine crashed while it had the query. */
  synchronized void heard(Query query, long banMs) {
    Verdict before = known.get(query);
    if (before == null || banMs > 0) {
      note(query, banMs, true);
    } else {
      known.put(query, new Verdict(before.banMs(), before.sinceMs(), true));
    }
  }

  private void note(Query query, long banMs, boolean elsewhere) {
    known.put(query, new Verdict(banMs, clockMs.getAsLong(), elsewhere));
    if (known.size() > MAX_KNOWN) {
      known.pollFirstEntry();
    }
  }
}
