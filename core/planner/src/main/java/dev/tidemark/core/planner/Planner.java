package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.EpochDates;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.cells.Membership;
import dev.tidemark.core.planner.credit.Credit;
import dev.tidemark.core.planner.draft.Drafts;
import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.planner.jobs.CrampedTails;
import dev.tidemark.core.planner.jobs.CrowdedLog;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.placement.Allocator;
import dev.tidemark.core.planner.placement.FirstCopies;
import dev.tidemark.core.planner.residency.Wakes;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.session.Feeding;
import dev.tidemark.core.planner.session.Sessions;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.AdviserQueue;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.status.Listings;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The planner of one term, as its shell sees it: a deterministic state machine with no threads,
 * clock or sockets. Events only note what happened and put collections on the agenda. {@link
 * #advance} then takes each of those as far as it can go, so a burst of events costs one pass, one
 * log entry and one message a node.
 *
 * <p>It works on its own copy of the catalog, ahead of the log. If a batch is rejected, or its fate
 * is unknown, the shell must discard the planner and make another from the committed catalog.
 */
public final class Planner {
  /** The planner's only ways to act. None may call back into it. */
  public interface Io extends OutputBuffer.Io, Adviser.Io {
    /**
     * Gives the shell the floors by which it may answer {@link Call.Confirm} from now on. Until its
     * first batch is accepted, a planner may have begun from a catalog that lacks what was offered.
     */
    default void keepsFloors(Floors floors) {}
  }

  /** A longer gap between two calls is the planner's own pause, for which no peer is to blame. */
  private static final long MAX_STRIDE_MS = 5 * Timing.TICK_MS;

  /** A node can have a session and yet have missed the announcement that its calls follow. */
  private static final long ANNOUNCE_MS = 2_000;

  /** A peer with no session is told of this planner more often. */
  private static final long INVITE_MS = 500;

  private static final int EPOCHS_PER_SWEEP = 5;

  private final PlannerState state;
  private final Runtimes runtimes;
  private final Sessions sessions;
  private final Allocator allocator;
  private final Jobs jobs;
  private final Ledgers ledgers;
  private final CrampedTails crampedTails;
  private final CrowdedLog crowdedLog;
  private final Statuses statuses;
  private final Listings listings;
  private final Lifecycle lifecycle;

  private final Calls calls;
  private final CollectionRestores restores;
  private final Drafts drafts;
  private final Chores chores;
  private final Feeding feeding;
  private final TailReads tailReads;
  private final Wakes wakes;
  private final Set<String> peers = new LinkedHashSet<>();

  /** The collections that the last {@link #advance} looked at. */
  private final List<CollectionRuntime> advanced = new ArrayList<>();

  private long shellTime;
  private long tickedAt;
  private long nextEpochAt;

  public Planner(Catalog committed, PlannerSettings settings, Io io, long nowMs) {
    this(committed.image(), settings, io, nowMs);
  }

  public Planner(CatalogImage committed, PlannerSettings settings, Io io, long nowMs) {
    shellTime = nowMs;
    nextEpochAt = settings.epochMs();
    var catalog = new Catalog(committed);
    state = new PlannerState(catalog, settings, new OutputBuffer(io, catalog), io);
    state.record(new CatalogRecord.TermStarted());
    state.record(new CatalogRecord.VersionsSkipped());
    Breaks.age(catalog).ifPresent(state::record);
    Upgrades.begin(state, committed.position() == 0);
    state.output().afterCommit(() -> io.keepsFloors(state.feeder().floors()));
    ledgers = new Ledgers(state);
    var workers = new Workers(state);
    runtimes = new Runtimes(state, ledgers, workers);
    feeding = new Feeding(state, runtimes);
    sessions = new Sessions(state, runtimes, workers, feeding, io::send);
    allocator = new Allocator(state, runtimes, ledgers, new Adviser(io));
    jobs = new Jobs(state, workers, new Adviser(io));
    crampedTails = new CrampedTails(jobs, collection -> runtimes.get(collection.name()).jobs());
    crowdedLog = new CrowdedLog(state, name -> runtimes.get(name).jobs().flushes());
    statuses = new Statuses(state, ledgers, allocator, sessions, workers, jobs);
    listings = new Listings(state, runtimes, statuses, io);
    wakes = new Wakes(state, runtimes, ledgers);
    lifecycle =
        new Lifecycle(state, runtimes, ledgers, allocator, sessions, statuses, listings, wakes);

    drafts = new Drafts(state, runtimes, statuses, jobs, wakes, lifecycle::drop);
    tailReads = new TailReads(state);
    var membership = new Membership(state, ledgers);
    var firstCopies = new FirstCopies(state, ledgers, allocator, new AdviserQueue(io));
    restores =
        new CollectionRestores(state, runtimes, membership, drafts.checkpoints(), firstCopies);
    calls =
        new Calls(
            state,
            runtimes,
            lifecycle,
            statuses,
            listings,
            drafts,
            membership,
            jobs.held(),
            new Appends(state, Credit.of(state), feeding, drafts, allocator),
            tailReads,
            wakes);
    chores = new Chores(jobs::survey, this::advanceTicked, allocator::consult, listings::advance);
  }

  /**
   * Tells a new planner, before any call, that the present upload epoch has lasted at least so
   * long. If each began it anew, failovers would keep old keys alive, and a new write with one
   * would be ignored ({@code EpochsTest}).
   *
   * <p>It makes up for two epochs at most. A leader that was paused counts less time than its
   * followers, so more could expire the receipts of that leader's last writes at once.
   */
  public void resumeEpoch(long ageMs) {
    nextEpochAt -= Math.min(ageMs, 2 * state.settings().epochMs() - 1);
    var _ = startDueEpochs();
  }

  /**
   * To be called before each call and each {@link #advance}, for the {@link EpochDates}. An epoch
   * that an outage has drawn out is ended, so that new receipts do not share its date.
   */
  public void setTimeOfDay(long timeMs) {
    EpochDates dates = state.catalog().receipts().dates();
    dates.setClock(timeMs, state.settings().epochMs());
    if (!state.catalog().hasHadCollections()) {
      return;
    }
    if (dates.isPresentDrawnOut()) {
      nextEpochAt = state.now();
      var _ = startDueEpochs();
    }
    if (!dates.isPresentDated()) {
      state.record(new CatalogRecord.EpochDated(timeMs));
    }
  }

  public void connected(String peer) {
    peers.add(peer);
    announce(peer);
  }

  public void disconnected(String peer) {
    peers.remove(peer);
    jobs.remove(peer);
    state.findNode(peer).ifPresent(sessions::close);
  }

  public void receive(String peer, FromPeer message) {
    switch (message) {
      case FromPeer.Hello hello -> sessions.hello(hello);
      case FromPeer.Report report -> {
        sessions.report(peer, report);
        wakes.reported(report);
      }
      case FromPeer.TailReport report -> sessions.report(peer, report);
      case FromPeer.WorkerBeat beat -> jobs.beat(peer, beat);
      case FromPeer.JobEnded ended -> jobs.ended(peer, ended);
    }
  }

  public <R> void call(Call<R> call, Responder<R> responder) {
    calls.handle(call, responder);
  }

  /**
   * Takes a step of restoring one collection.
   *
   * @param home where its name is bound, for a commit in a cluster with cells
   * @param base the {@link Restore#base} of this moment
   */
  public void restore(
      RestoreStep step,
      Call.@Nullable Home home,
      long base,
      Responder<RestoreStep.Progress> responder) {
    restores.handle(step, home, base, responder);
  }

  /** A majority has answered the oldest round of heartbeats. */
  public void confirmed() {
    state.output().confirmed();
  }

  /** The oldest batch in flight has been applied and accepted. */
  public void committed() {
    state.output().committed();
  }

  /**
   * To be called after each burst of events, and at least every {@link Timing#TICK_MS}.
   *
   * @param behind whether more events wait, so that another turn follows at once
   * @return whether another turn is due at once, even if no event comes
   */
  public boolean advance(long nowMs, boolean behind) {
    state.pass(Math.clamp(nowMs - shellTime, 0, MAX_STRIDE_MS));
    shellTime = nowMs;
    advanced.clear();
    calls.advance();
    drafts.advance();
    state.agenda().turn(state.now(), behind);
    advanceCollections();
    boolean ticks = hasPassed(Timing.TICK_MS);
    if (ticks) {
      tick();
      tickedAt = state.now();
      advanceCollections();
    }
    boolean more = chores.advance(state.now(), !behind && !ticks && advanced.isEmpty());
    if (wakes.advance()) {
      advanceCollections();
      more = true;
    }
    advanceTails();
    sessions.publishSingles();
    jobs.dispatch();
    sessions.send(ticks);
    lifecycle.answerCreations();
    state.output().flush();
    return more;
  }

  /** How long the shell may wait for an event before the next {@link #advance}. */
  public long restMs() {
    return Math.min(Timing.TICK_MS, state.feeder().dueInMs(state.now()));
  }

  /** A length can let a seal enter next, and a pass can make a copy ready. */
  private void advanceTails() {
    int passes;
    do {
      passes = advanced.size();
      feeding.advance(statuses::served, listings::changed);
      advanceCollections();
    } while (advanced.size() > passes);
    tailReads.advance();
  }

  private boolean advanceTicked() {
    boolean any = state.agenda().takeTicked();
    advanceCollections();
    return any;
  }

  /** What no seal waits for is left to a pass at the next tick, which serves many versions. */
  private void advanceCollections() {
    for (ReplicaSet due = nextDue(); due != null; due = nextDue()) {
      if (due.hasRuntime()) {
        CollectionRuntime runtime = runtimes.get(due.name());
        runtime.advance(statuses::served);
        allocator.advance(runtime);
        sessions.publish(runtime);

        wakes.passed(runtime);
        runtimes.passed(runtime);
        advanced.add(runtime);
        if (state.agenda().wasTicked(due)) {
          jobs.review(runtime.jobs());
          listings.changed(runtime);
        } else {
          due.wakeAtNextTick();
        }
      }
    }
  }

  private @Nullable ReplicaSet nextDue() {
    wakes.relieveNodes();
    return state.agenda().poll();
  }

  private void tick() {
    state.tick();
    sessions.tick();
    feeding.tick();
    runtimes.retire(this::retiring);
    runtimes.tick();
    wakes.tick();
    jobs.tick();
    state.nodes().forEach(node -> crampedTails.relieve(ledgers.of(node)));

    crowdedLog.relieve();
    allocator.tick();
    if (hasPassed(INVITE_MS)) {
      peers.stream()
          .filter(peer -> state.findNode(peer).filter(NodeState::isLive).isEmpty())
          .forEach(this::announce);
    }

    if (startDueEpochs() || hasPassed(ANNOUNCE_MS)) {
      peers.forEach(this::announce);
    }
  }

  private void retiring(CollectionRuntime runtime) {
    listings.retiring(runtime);
    jobs.forget(runtime.jobs());
    allocator.forget(runtime);
  }

  /** Says whether there were any. */
  private boolean startDueEpochs() {
    boolean any = nextEpochAt <= state.now();
    for (; nextEpochAt <= state.now(); nextEpochAt += state.settings().epochMs()) {
      state.record(new CatalogRecord.EpochStarted());
      drafts.checkpoints().expire();
      if (state.catalog().uploadEpoch() % EPOCHS_PER_SWEEP == 0) {
        jobs.orderSweep();
      }
    }
    return any;
  }

  /** Whether a multiple of {@code periodMs} has gone by since the last tick. */
  private boolean hasPassed(long periodMs) {
    return state.now() / periodMs > tickedAt / periodMs;
  }

  private void announce(String peer) {
    state
        .output()
        .send(
            peer,
            new ToPeer.Leading(
                state.catalog().term(),
                state.catalog().token(),
                state.settings().epochMs(),
                state.catalog().provenance().ancestor(),
                state.catalog().provenance().replaces()));
  }

  /**
   * Works out afresh every sum of the collections that the last {@link #advance} looked at, and of
   * their nodes. It changes nothing.
   *
   * @throws AssertionError if the planner's state breaks one of its own rules
   */
  public void checkInvariants() {
    advanced.stream().distinct().forEach(CollectionRuntime::checkInvariants);
  }
}
