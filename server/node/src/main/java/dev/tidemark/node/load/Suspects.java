package dev.tidemark.node.load;

import dev.tidemark.api.RawJson;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
   * Names a call by what it asks, whatever the version. A merge has no shards, and a load asks for
   * its object.
   *
   * @param opened the objects of an open that no view has had
   */
  record Query(long collection, List<Integer> shards, int length, int hash, Set<String> opened) {
    Query(long collection, List<Integer> shards, RawJson query) {
      this(collection, shards, query.bytes().length, query.hashCode(), Set.of());
    }

    static Query toOpen(long collection, Set<String> fresh) {
      return new Query(collection, List.of(), 0, 0, fresh);
    }

    private boolean opensAllOf(Query other) {
      return collection == other.collection
          && !other.opened.isEmpty()
          && opened.containsAll(other.opened);
    }
  }

  /** What else the engine may have had beside a call. */
  enum Beside {
    ANYTHING,
    /** New files, for which a suspect query does not wait at first, since a load may be long. */
    FILES,
    NOTHING
  }

  /**
   * @param waitsForFiles whether it has been at an end as a suspect
   */
  private record Verdict(long banMs, long sinceMs, boolean elsewhere, boolean waitsForFiles) {}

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
    Verdict verdict = verdictOn(query);
    if (verdict != null && isBanned(query)) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "this query has ended the engine %s twice in a row, and is not run on this node for %d s"
              .formatted(engine, verdict.banMs() / 1_000));
    }
    return verdict != null;
  }

  /** Whether it is a suspect, even one that may not run. */
  synchronized boolean knows(Query query) {
    return verdictOn(query) != null;
  }

  synchronized boolean isBanned(Query query) {
    Verdict verdict = verdictOn(query);
    return verdict != null && clockMs.getAsLong() - verdict.sinceMs() < verdict.banMs();
  }

  /** For an open of some of a suspect's files. */
  synchronized void suspect(Query query) {
    if (!query.opened().isEmpty() && !knows(query)) {
      note(query, 0, false);
    }
  }

  /** Whether a suspect must not run until the engine has no new file in hand. */
  synchronized boolean waitsForFiles(Query query) {
    Verdict verdict = verdictOn(query);
    return verdict != null && verdict.waitsForFiles();
  }

  synchronized void answered(Query query) {
    repeatedBy(query).forEach(known::remove);
  }

  private @Nullable Verdict verdictOn(Query query) {
    return repeatedBy(query).stream()
        .map(known::get)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Verdict::banMs).thenComparingLong(Verdict::sinceMs))
        .orElse(null);
  }

  /**
   * Later seals join the open of one that crashes the engine. Each such open was taken for a new
   * call, and ended it again.
   */
  private List<Query> repeatedBy(Query query) {
    return query.opened().isEmpty()
        ? List.of(query)
        : known.keySet().stream().filter(query::opensAllOf).toList();
  }

  /**
   * The engine ended while it had the query. Gives the ban that other copies should hear of, which
   * is 0 unless the query has crashed another's engine before.
   */
  synchronized long wasOpenAtTheEnd(Query query, Beside beside) {
    Verdict before = verdictOn(query);
    if (before == null) {
      note(query, 0, false);
    } else if (beside == Beside.NOTHING) {
      long banMs = Math.clamp(2 * before.banMs(), FIRST_BAN_MS, LONGEST_BAN_MS);
      note(query, banMs, before.elsewhere());
      return before.elsewhere() ? banMs : 0;
    } else if (beside == Beside.FILES) {
      known.put(query, new Verdict(before.banMs(), before.sinceMs(), before.elsewhere(), true));
    }
    return 0;
  }

  /** Another node's engine crashed while it had the query. */
  synchronized void heard(Query query, long banMs) {
    Verdict before = known.get(query);
    if (before == null || banMs > 0) {
      note(query, banMs, true);
    } else {
      known.put(query, new Verdict(before.banMs(), before.sinceMs(), true, before.waitsForFiles()));
    }
  }

  private void note(Query query, long banMs, boolean elsewhere) {
    known.put(query, new Verdict(banMs, clockMs.getAsLong(), elsewhere, banMs > 0));
    if (known.size() > MAX_KNOWN) {
      known.pollFirstEntry();
    }
  }
}
