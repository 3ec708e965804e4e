package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.jobs.Conversions;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Wait;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes drafts. A publish is saved once every shard serves the draft, and that has taken in all
 * of the changes since the fork.
 *
 * <p>Beside a stream of writes a draft nearly always has a few left to convert. A publish has them
 * converted as they come, and takes the first moment with none left. If the writes leave no such
 * gap, the next ones wait for one job. Writes that were built for the old edition are then refused,
 * and are checked or built again.
 *
 * <p>The reply's counts are the nodes', and are exact only if they serve every saved write. A
 * publish seeks such a moment in the same way, but goes on without the counts if the nodes are too
 * far behind.
 */
final class Publishes {
  /** How long a publish waits for a moment with nothing to convert, which delays no writer. */
  private static final long GAP_MS = 500;

  /**
   * The longest that a publish holds writes back, and how far behind its draft may be to try, are
   * three times what the last job took, within these. A job for patches reads the rows of their
   * shards, so a large collection would never be published within a fixed second. An opaque draft
   * waits for loads, and gets the most.
   */
  private static final long MIN_HOLD_MS = 1_000;

  private static final long MAX_HOLD_MS = 10_000;

  private final CarryOver carryOver;
  private final SinceForkFeed feed;

  private final Checkpoints checkpoints;
  private final Jobs jobs;
  private final Consumer<CollectionRuntime> drop;

  /** Each collection's last publish, for a repeat of its call. */
  private final Map<CollectionRuntime, Call.Published> last = new HashMap<>();

  /** The publishes that wait for the nodes to count their collections' rows. */
  private final Map<Pending, CollectionRuntime> counting = new HashMap<>();

  Publishes(
      CarryOver carryOver,
      SinceForkFeed feed,
      Checkpoints checkpoints,
      Jobs jobs,
      Consumer<CollectionRuntime> drop) {
    this.carryOver = carryOver;
    this.feed = feed;

    this.checkpoints = checkpoints;
    this.jobs = jobs;
    this.drop = drop;
  }

  /** The publish's change, once it is saved. */
  OptionalLong attempt(PublishChecks checks, Pending waiting) {
    try {
      return isReady(checks, waiting) ? OptionalLong.of(save(checks)) : OptionalLong.empty();
    } catch (TidemarkException refusal) {
      if (!refusal.code().retryable()) {
        carryOver.refused(checks.draft());
      }
      throw refusal;
    }
  }

  /** A call has had its answer. */
  void ended(Pending call) {
    CollectionRuntime collection = counting.remove(call);
    if (collection != null) {
      collection.replicas().lengths().count(false);
    }
  }

  Call.Published reply(CollectionRuntime collection, long change) {
    Call.Published known = last.get(collection);
    return known != null && known.change() == change
        ? known
        : new Call.Published(change, null, null);
  }

  private boolean isReady(PublishChecks checks, Pending waiting) {
    CollectionRuntime draft = checks.draft();
    Conversions conversions = draft.jobs().conversions();
    long now = draft.replicas().now();
    checks.checkAtOnce();
    if (waiting.holds || conversions.oldest().isEmpty()) {
      feed.catchUp(draft);
    }
    counting.put(waiting, checks.collection());
    checks.collection().replicas().lengths().count(true);
    boolean prepared = carryOver.prepare(checks);
    checks.checkAtOnce(); // The collection's definition may only now have been found to conflict.
    Drafts.requireNoBadFile(
        draft,
        "the draft",
        "its status, or its collection's, says which change to withdraw or replace");
    Waiting.Seal oldest = conversions.oldest().orElse(null);
    if (prepared && !checks.awaitsRewrite() && Drafts.isServed(draft)) {
      checks.checkRights();
      boolean late = now >= waiting.deadline;
      if (late || !isBeingCounted(checks.collection())) {
        checks.checkShare();
      }
      long jobMs = conversions.lastJobMs();
      Waiting unloaded = oldestToLoad(draft);
      long holdMs =
          draft.state().spec().opaque()
              ? MAX_HOLD_MS
              : Math.clamp(3 * jobMs, MIN_HOLD_MS, MAX_HOLD_MS);
      boolean heldInVain = waiting.holds && late;
      if (oldest == null
          && unloaded == null
          && !feed.lags(draft)
          && (heldInVain || !awaitsCounts(checks, holdMs))) {
        checks.checkShare();
        return true;
      }
      waiting.holdAt = Math.min(waiting.holdAt, Math.min(now + GAP_MS, waiting.deadline));
      if (!waiting.holds
          && now >= waiting.holdAt
          && conversions.failure().isEmpty()
          && (unloaded == null || draft.replicas().waitedMs(unloaded) < holdMs)
          && (oldest == null || Math.max(jobMs, draft.replicas().waitedMs(oldest)) < holdMs)) {
        waiting.holds = true;
        waiting.deadline = now + holdMs;
      }
    }
    if (oldest != null && conversions.hurryUntil(waiting.deadline)) {
      jobs.review(draft.jobs());
    }
    if (now < waiting.deadline && !conversions.failsForGood()) {
      return false;
    }
    String failure = conversions.failure().orElse(null);
    if (oldest == null || !conversions.failsForGood()) {
      // A node repeats an unavailable call until its caller has gone, who would never hear why.
      throw new TidemarkException(
          failure != null ? ErrorCode.BACKLOG : ErrorCode.UNAVAILABLE,
          "the draft is not ready to be published: "
              + (failure == null
                  ? "its status says what it waits for"
                  : "a job failed: " + Wait.REPORTED + failure));
    }
    Transfer.Kind kind = Objects.requireNonNull(oldest.transfer()).kind();
    if (kind == Transfer.Kind.COPY) {
      throw new TidemarkException(ErrorCode.CONFLICT, "the draft cannot be published: " + failure);
    }
    if (kind == Transfer.Kind.TOMBSTONES && conversions.isStuck()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "a row of the collection has a later revision than the draft's, and cannot take its place: %s; write it to the draft again, or publish with discard_revisions"
              .formatted(failure));
    }
    String why = "the collection's changes cannot be carried over: " + failure;
    // Only a write that the copy has followed can be given up.
    throw Objects.requireNonNull(draft.state().draft()).mirrors() && !oldest.isFollowed()
        ? new TidemarkException(ErrorCode.CONFLICT, why + "; make the draft again")
        : PublishChecks.wouldLose(why);
  }

  /**
   * The oldest change that the nodes must load before the switch, which cannot be taken apart
   * again. With a file in it that the engine refused, no write was served any more, and the files
   * that it replaced were deleted ({@code OpaqueHistoryTest}). The cluster has itself checked the
   * seals of the built-in engine.
   */
  private static @Nullable Waiting oldestToLoad(CollectionRuntime draft) {
    CollectionSpec spec = draft.state().spec();
    return draft.state().waiting().stream()
        .filter(it -> !it.isRecomputableIn(spec))
        .filter(
            it ->
                spec.opaque() || !(it instanceof Waiting.Seal) || draft.losses().lacksAnObject(it))
        .findFirst()
        .orElse(null);
  }

  private static boolean awaitsCounts(PublishChecks checks, long holdMs) {
    List<CollectionRuntime> both = List.of(checks.collection(), checks.draft());
    return !checks.draft().state().spec().opaque()
        && (!both.stream().allMatch(Publishes::servesAll) || isBeingCounted(checks.collection()))
        && both.stream().allMatch(each -> each.replicas().lagMs() < holdMs);
  }

  /** A busy copy builds its tail, and so counts its rows, only when it is asked to. */
  private static boolean isBeingCounted(CollectionRuntime runtime) {
    return runtime.replicas().servedTail().hasServed()
        && Statuses.rows(runtime) == null
        && runtime.replicas().isCoveredBy(runtime.replicas().inSync());
  }

  private static boolean servesAll(CollectionRuntime runtime) {
    return runtime.replicas().waitingEntries() == 0
        && runtime.state().waiting().stream().noneMatch(Waiting.Seal.class::isInstance);
  }

  private static @Nullable Long count(CollectionRuntime runtime) {
    return servesAll(runtime) ? Statuses.rows(runtime) : null;
  }

  private long save(PublishChecks checks) {
    CollectionRuntime collection = checks.collection();
    CollectionRuntime draft = checks.draft();
    CollectionState state = draft.state();
    if (!checks.call().discardChanges()) {
      checkpoints.requireUndo(collection);
    }
    Long had = count(collection);
    Long has = count(draft);
    long change =
        checkpoints.open(
            collection,
            SavedRows.of(state),
            state.counters().change(),
            null,
            new CatalogRecord.Published(
                collection.name(), draft.name(), checks.call().discardChanges()));
    last.keySet().removeIf(each -> each.replicas().isDropped());
    if (!state.spec().opaque()) {
      last.put(collection, new Call.Published(change, had, has));
    }
    carryOver.ended(draft);
    drop.accept(draft);
    return change;
  }
}
