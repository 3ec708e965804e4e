package dev.tidemark.node.http;

import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.WriteTrouble;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Counts the writes that this node's clients see fail or go unanswered. Only the node that answers
 * sees them all: with a worker cut off from the nodes, every write failed while every process
 * called itself healthy (WriteOutcomesTest). Any thread may call it.
 */
final class WriteOutcomes {
  /** Failures are shown until there has been none for this long. */
  static final long SHOWN_MS = 10_000;

  /** Clients choose the names, so there is a bound on those that are kept and reported. */
  static final int MAX_COLLECTIONS = 256;

  private static final int MAX_REASON_CHARS = 300;

  /** A write whose body has arrived, until it is answered or its client hangs up. */
  final class Pending {
    private final String collection;
    private final boolean mayBeHedged;
    private final long sinceMs = clockMs.getAsLong();

    private Pending(String collection, boolean mayBeHedged) {
      this.collection = collection;
      this.mayBeHedged = mayBeHedged;
    }

    void answered() {
      pending.remove(this);
    }

    /**
     * A client that hedges hangs up on one attempt because another was saved. To call that a
     * failure paged the operator of a cluster that had saved every write.
     */
    void abandoned() {
      if (!pending.remove(this)) {
        return;
      }
      if (mayBeHedged) {
        count(collection, Problem.Kind.WRITES_UNANSWERED, "");
      } else {
        count(collection, Problem.Kind.WRITES_FAILING, "the client gave up before an answer");
      }
    }
  }

  private record FailureKey(String collection, Problem.Kind kind) {}

  private record Failures(WriteTrouble trouble, long lastMs) {}

  private final LongSupplier clockMs;
  private final Set<Pending> pending = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private final Map<FailureKey, Failures> failures = new HashMap<>();

  WriteOutcomes(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  Pending begin(String collection, boolean mayBeHedged) {
    var write = new Pending(collection, mayBeHedged);
    pending.add(write);
    return write;
  }

  /**
   * A caller's own mistake is no problem of the cluster's. The planner shows refusals for room, as
   * it alone knows when they are cured.
   */
  void refused(String collection, TidemarkException why) {
    String reason = String.valueOf(why.getMessage());
    switch (why.code()) {
      case NO_ROOM, OVER_QUOTA -> {}
      case OVERLOADED, BACKLOG -> count(collection, Problem.Kind.BACKLOG, reason);
      default -> {
        if (why.code().httpStatus() >= 500) {
          count(collection, Problem.Kind.WRITES_FAILING, reason);
        }
      }
    }
  }

  private synchronized void count(String collection, Problem.Kind kind, String why) {
    var key = new FailureKey(collection, kind);
    Failures before = failures.get(key);
    if (before != null || failures.size() < MAX_COLLECTIONS) {
      long writes = 1 + (before == null ? 0 : before.trouble().writes());
      String reason = why.substring(0, Math.min(why.length(), MAX_REASON_CHARS));
      failures.put(
          key,
          new Failures(new WriteTrouble(collection, kind, writes, reason), clockMs.getAsLong()));
    }
  }

  /** The most serious trouble of each collection. It also forgets failures that are over. */
  synchronized List<WriteTrouble> troubles() {
    long nowMs = clockMs.getAsLong();
    failures.values().removeIf(each -> nowMs - each.lastMs() >= SHOWN_MS);
    var found = new TreeMap<String, WriteTrouble>();
    failures.forEach(
        (key, each) -> found.merge(key.collection(), each.trouble(), WriteTrouble::plus));
    for (Pending write : pending) {
      if (nowMs - write.sinceMs >= TimeUnit.SECONDS.toMillis(WriteTrouble.UNANSWERED_SECONDS)) {
        var late = new WriteTrouble(write.collection, Problem.Kind.WRITES_UNANSWERED, 1, "");
        found.merge(write.collection, late, WriteTrouble::plus);
      }
    }
    return found.values().stream().limit(MAX_COLLECTIONS).toList();
  }
}
