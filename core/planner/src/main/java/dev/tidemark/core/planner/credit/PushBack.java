package dev.tidemark.core.planner.credit;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Optional;

/**
 * Says which collections' writers must wait, so that nothing is taken on that cannot be finished. A
 * worker asks before it builds a write.
 */
public final class PushBack {
  /** Writers are slowed once a few seals wait, and the oldest has for this long. */
  private static final long MAX_LAG_MS = 500;

  private static final int FEW_SEALS = 4;

  /** A collection that lags still takes a write this often, as its load may simply be long. */
  private static final long TRICKLE_MS = 1_000;

  /** Rows that are built already are taken a while longer, so that the work is not wasted. */
  private static final int MAX_DEBT_WHEN_BUILT = 768;

  /** How many of a collection's seals may wait to be served. Deletes get as many again. */
  public static final int MAX_WAITING_SEALS = 2_000;

  /**
   * A load that has run this long is slow by itself, and fewer writes would not shorten it. Nor
   * would they shorten a take-over, which gets as long: seals then wait for the nodes to report.
   */
  private static final long LONG_LOAD_MS = 5_000;

  private static final int MANY_SEALS = 256;

  private PushBack() {}

  /** Why a write that is not built yet must wait, if it must. */
  public static Optional<String> beforeBuilding(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    List<Waiting.Seal> seals = collection.backlog().seals();
    boolean slowAnyway =
        collection.now()
                    - Math.max(runtime.promotion().promotedAt(), collection.lengths().promotedAt())
                > LONG_LOAD_MS
            || collection.listenedMs() < LONG_LOAD_MS
            || collection.isWaking();
    // A busy collection's writes pile up during an election, and then all arrive at once.
    int entries = collection.listenedMs() < LONG_LOAD_MS ? 0 : collection.waitingEntries();
    if (seals.size() + entries >= (slowAnyway ? MANY_SEALS : FEW_SEALS)
        && collection.lagMs() > MAX_LAG_MS
        && collection.untouchedMs() < TRICKLE_MS) {
      return Optional.of(waiting(runtime));
    }
    return isInDebt(runtime, Compaction.MAX_DEBT) ? Optional.of(inDebt(runtime)) : Optional.empty();
  }

  /** The same for one that is built. */
  public static Optional<String> whenBuilt(CollectionRuntime runtime, boolean onlyDeletes) {
    if (hasTooMany(runtime.replicas(), onlyDeletes)) {
      return Optional.of(waiting(runtime));
    }
    return !onlyDeletes && isInDebt(runtime, MAX_DEBT_WHEN_BUILT)
        ? Optional.of(inDebt(runtime))
        : Optional.empty();
  }

  /** The same for a write that is to be an entry of the tail. */
  static Optional<String> beforeAppending(CollectionRuntime runtime, boolean onlyDeletes) {
    if (hasTooMany(runtime.replicas(), onlyDeletes)) {
      return Optional.of(waiting(runtime));
    }
    if (onlyDeletes) {
      return Optional.empty();
    }
    return runtime.jobs().flushes().isOutrun()
        ? Optional.of(inDebt(runtime))
        : beforeBuilding(runtime);
  }

  /**
   * Entries count only once they lag. A quarter of a second of a busy feed is so many, and the
   * retries of its refused writes then kept it behind ({@code AppendsTest}).
   */
  private static boolean hasTooMany(ReplicaSet collection, boolean onlyDeletes) {
    int entries = collection.lagMs() > MAX_LAG_MS ? collection.waitingEntries() : 0;
    return collection.backlog().seals().size() + entries
        >= MAX_WAITING_SEALS * (onlyDeletes ? 2 : 1);
  }

  /** Writers wait only for a job that is under way, so nothing can keep them out for good. */
  private static boolean isInDebt(CollectionRuntime runtime, int limit) {
    return runtime.compaction().debt() >= limit && !runtime.jobs().running().isEmpty();
  }

  public static String waiting(CollectionRuntime runtime) {
    return "too many changes of "
        + runtime.name()
        + " are waiting to be served; its status says why";
  }

  private static String inDebt(CollectionRuntime runtime) {
    return "batches reach "
        + runtime.name()
        + " faster than they can be compacted; send fewer, larger ones, unless the cluster's status warns of the store";
  }

  /** Refuses a write with BACKLOG, which counts as demand for compactions. */
  public static void refuse(CollectionRuntime runtime, String reason) {
    runtime.compaction().pushedBack();
    throw new TidemarkException(ErrorCode.BACKLOG, reason);
  }
}
