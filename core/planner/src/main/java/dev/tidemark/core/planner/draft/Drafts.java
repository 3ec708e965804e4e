package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.CallCharge;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.residency.Wakes;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the calls that steer versions. One that has to wait is simply tried again each turn,
 * from its token on, so it has no state that a failover could lose.
 */
public final class Drafts {
  /** How long a call waits for a draft. It ends before its node tries another coordinator. */
  static final long PATIENCE_MS = 2_500;

  /** What was begun for a publish or rollback goes on for this long after its last call. */
  static final long RESUMABLE_MS = 60_000;

  private static final int MAX_DRAFTS = 8;
  private static final int MAX_PENDING = 256;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Statuses statuses;
  private final Checkpoints checkpoints;
  private final CarryOver carryOver;
  private final SinceForkFeed feed;
  private final Publishes publishes;
  private final Rollbacks rollbacks;
  private final HeldWrites heldWrites;
  private final List<Pending> pending = new ArrayList<>();
  private final Wakes wakes;

  private long tickedAt;

  public Drafts(
      PlannerState planner,
      Runtimes runtimes,
      Statuses statuses,
      Jobs jobs,
      Wakes wakes,
      Consumer<CollectionRuntime> drop) {
    this.wakes = wakes;
    this.planner = planner;
    this.runtimes = runtimes;
    this.statuses = statuses;

    this.heldWrites = new HeldWrites(this::publishHolds, planner.settings().waitingBytes());
    this.carryOver = new CarryOver(planner, runtimes);
    this.feed = new SinceForkFeed(planner, runtimes, carryOver);
    this.checkpoints = new Checkpoints(planner, runtimes, feed);
    this.publishes = new Publishes(carryOver, feed, checkpoints, jobs, drop);
    this.rollbacks = new Rollbacks(planner, runtimes, checkpoints, drop);
    runtimes.withoutDrafts().flatMap(this::draftsOf).forEach(feed::watch);
  }

  public SinceForkFeed feed() {
    return feed;
  }

  public Checkpoints checkpoints() {
    return checkpoints;
  }

  public CarryOver carryOver() {
    return carryOver;
  }

  public HeldWrites heldWrites() {
    return heldWrites;
  }

  public Call.Summaries list(CollectionRuntime collection) {
    return new Call.Summaries(draftsOf(collection).map(statuses::summary).toList());
  }

  private Stream<CollectionRuntime> draftsOf(CollectionRuntime collection) {
    return planner.catalog().draftsOf(collection.name()).stream()
        .filter(name -> !DraftName.isStage(name))
        .map(runtimes::get);
  }

  /** Who may not make or publish a draft with another layout may not discard one either. */
  public void requireRightToDiscard(Call.Drop call) {
    CollectionState state = runtimes.get(call.collection()).state();
    Draft draft = state.draft();
    if (draft == null || call.mayRedefine()) {
      return;
    }
    // The collection's own layout may have changed since, which makes the draft no less its
    // maker's.
    CollectionSpec given =
        draft.sinceFork() != null
            ? draft.sinceFork().taken()
            : runtimes.get(DraftName.owner(call.collection())).state().newestSpec();
    if (!state.newestSpec().hasLayoutOf(given)) {
      throw new TidemarkException(
          ErrorCode.FORBIDDEN,
          "the draft has other shards, fields or indexes, so discarding it needs an admin token");
    }
  }

  /** Takes a guarded {@link Call.Steer}. */
  public void handle(Call.Guarded<?> call, Outcome<Object> outcome) {
    requireShare(Call.collectionOf(call));

    var waiting = new Pending(call, outcome, planner.now() + PATIENCE_MS);
    pending.add(waiting);
    attempt(waiting);
  }

  /**
   * One collection's waiting calls once took every place, so that nobody could roll back. They now
   * share the places, and each always has its first ({@code HeapSharesTest}).
   */
  private void requireShare(String collection) {
    long own = pending.stream().filter(each -> each.collection().equals(collection)).count();
    if (own > 0 && !Shares.allows(own + 1, pending.size() + 1L, MAX_PENDING)) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED, "too many calls wait for the drafts of " + collection);
    }
  }

  /** Tries the waiting calls again. */
  public void advance() {

    if (planner.now() - tickedAt >= Timing.TICK_MS) {
      tickedAt = planner.now();
      feed.tick();
    }
    carryOver.advance();

    if (!pending.isEmpty()) {
      List.copyOf(pending).forEach(this::attempt);
    }
    rollbacks.advance();
    heldWrites.advance();
  }

  private void begin(CatalogRecord.Drafted record) {
    planner.record(record);
    CollectionRuntime draft = runtimes.add(record.spec().name());
    feed.watch(draft);
    draft.replicas().wake();
  }

  private boolean publishHolds(String collection) {
    return !pending.isEmpty()
        && pending.stream().anyMatch(each -> each.holds && each.collection().equals(collection));
  }

  private void attempt(Pending waiting) {
    try {
      Object reply = carryOut(waiting);
      if (reply == null) {
        return;
      }
      waiting.outcome.done().accept(reply);
    } catch (TidemarkException refusal) {
      waiting.outcome.refused().accept(refusal);
    }
    pending.remove(waiting);
    publishes.ended(waiting);
  }

  /** The reply, or null if there is none yet. */
  private @Nullable Object carryOut(Pending waiting) {
    Call.Guarded<?> guarded = waiting.call;
    var call = (Call.Steer) guarded.call();
    CollectionRuntime collection = runtimes.get(call.collection());
    if (!CallRules.isRepeat(planner.catalog(), guarded)) {
      CatalogRecord.Called receipt = CallRules.receipt(planner.catalog(), guarded);
      CallCharge charge = CallCharge.admit(planner.catalog(), guarded, receipt);
      switch (call) {
        case Call.CreateDraft create -> create(collection, create);
        case Call.SetCheckpoint set -> checkpoints.set(collection, set.name(), set.kept());
        case Call.Switch it -> {
          OptionalLong change = attemptSwitch(collection, it, waiting);
          if (change.isEmpty()) {
            return null;
          }
          receipt = receipt.saving(change.getAsLong());
          planner.record(CallRules.body(planner.catalog(), guarded));
        }
      }
      charge.book();
      planner.record(receipt);
    }
    return switch (call) {
      case Call.CreateDraft create -> statusOnceServed(create.draft(), waiting);
      case Call.SetCheckpoint _ -> checkpoints.list(collection);
      case Call.Rollback _ -> CallRules.savedBy(planner.catalog(), guarded);
      case Call.Publish _ ->
          publishes.reply(collection, CallRules.savedBy(planner.catalog(), guarded).change());
    };
  }

  private OptionalLong attemptSwitch(
      CollectionRuntime collection, Call.Switch call, Pending waiting) {
    if (!wakes.prepareSwitch(collection, loadedFor(call))) {
      if (planner.now() >= waiting.deadline) {
        throw new TidemarkException(
            ErrorCode.UNAVAILABLE, collection.name() + " is still waking; send the call again");
      }
      return OptionalLong.empty();
    }
    return switch (call) {
      case Call.Rollback back -> rollbacks.attempt(collection, back.checkpoint(), waiting);
      case Call.Publish publish ->
          publishes.attempt(
              new PublishChecks(
                  planner.catalog(), publish, collection, runtimes.get(publish.draft())),
              waiting);
    };
  }

  /** The drafts that the nodes must hold before a switch is saved. */
  private List<CollectionRuntime> loadedFor(Call.Switch call) {
    return call instanceof Call.Publish publish
        ? List.of(runtimes.get(publish.draft()))
        : planner.catalog().draftsOf(call.collection()).stream()
            .filter(DraftName::isStage)
            .map(runtimes::get)
            .toList();
  }

  /** Refuses to put a draft in service that lacks memory, and is not about to need less. */
  static void requireRoom(CollectionRuntime collection, CollectionRuntime draft) {
    Shortage lack = draft.unloaded().lackForAll();
    collection.writes().renewDemandOfSwitch();
    if (lack != null && !draft.unloaded().isShrinking()) {
      collection.writes().demandRoomFor(draft.replicas(), draft.footprint());
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "node %s lacks %d bytes for the draft, which takes only spare memory; compactions and moves are making what room they can. If this lasts, add a node, or give it a larger budget"
              .formatted(lack.node().id(), lack.bytes()));
    }
  }

  /** Refuses to put an opaque draft in service that has a file which no waiting will load. */
  static void requireNoBadFile(CollectionRuntime draft, String subject, String remedy) {
    if (draft.state().spec().opaque()
        && draft.state().waiting().stream().anyMatch(draft.losses()::hasBadFile)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s has a file that the engine %s refuses or the store has lost; %s"
              .formatted(subject, draft.state().spec().engine(), remedy));
    }
  }

  private void create(CollectionRuntime collection, Call.CreateDraft call) {
    CollectionSpec own = collection.state().newestSpec();
    CollectionSpec spec =
        own.inEdition(0, call.layout() == null ? own : call.layout().over(own)).named(call.draft());
    if (own.opaque() && (call.fromCurrent() || call.follow()) && !spec.readsSegmentsOf(own)) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST,
          "the cluster cannot move an engine's own rows to other shards: start from empty, without follow");
    }
    CollectionState existing = planner.catalog().collection(call.draft()).orElse(null);
    if (existing != null) {
      Draft draft = Objects.requireNonNull(existing.draft());
      if (!existing.newestSpec().hasLayoutOf(spec)
          || draft.fromCurrent() != call.fromCurrent()
          || draft.follows() != call.follow()) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "draft " + call.draft() + " exists, and was made otherwise; discard it first");
      }
      if (!draft.isAsNew(collection.state())) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "draft %s exists, and it or %s has changed since it began; discard it first, or go on with it"
                .formatted(call.draft(), call.collection()));
      }
    } else if (draftsOf(collection).count() >= MAX_DRAFTS) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "a collection has at most " + MAX_DRAFTS + " drafts; publish or discard one first");
    } else if (!planner.heap().hasRoomToForkTail(collection.state())) {
      collection.jobs().flushes().want();
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "too many small writes of "
              + collection.name()
              + " wait for the store for another draft to copy them");
    } else {
      planner.heap().admitNew(spec);
      begin(new CatalogRecord.Drafted(spec, call.fromCurrent(), call.follow()));
    }
  }

  /** A small draft can thus be searched at once, with all that it was copied from. */
  private @Nullable Object statusOnceServed(String name, Pending waiting) {
    if (waiting.made != null && runtimes.find(name).isEmpty()) {
      return waiting.made; // Another call has published or discarded it meanwhile.
    }
    CollectionRuntime draft = runtimes.get(name);
    waiting.made = waiting.made == null ? statuses.status(draft) : waiting.made;
    long filled = Objects.requireNonNull(draft.state().draft()).lastOwn();
    boolean ends =
        draft.isSearchableThrough(filled)
            || planner.now() >= waiting.deadline
            || draft.replicas().isAsleep()
            || draft.unloaded().lack() != null;
    return ends ? statuses.status(draft) : null;
  }

  /**
   * Whether every shard serves all that a draft was given, but for writes carried over to it. If it
   * sleeps with a collection that cannot wake, a worker must have read that from the store instead.
   */
  static boolean isServed(CollectionRuntime draft) {
    CollectionState state = draft.state();
    long given = Objects.requireNonNull(state.draft()).lastOwn();
    return state.opening() == null
        && state.current().through() >= given
        && ((draft.replicas().isAsleep() && !state.spec().opaque())
            ? draft.jobs().readBacks().hasReadThrough(given)
            : draft.replicas().isCoveredBy(draft.replicas().inSync()));
  }
}
