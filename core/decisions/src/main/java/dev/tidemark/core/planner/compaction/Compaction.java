package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.LogRoom;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One collection's jobs, on the promoting thread: those that run, and those that the last {@link
 * Survey} proposed. Only jobs for seals that still wait are chosen here, since a publish or a
 * blocked write waits for those, and choosing them reads no segment of current.
 */
public final class Compaction {
  /** Writers are stopped at this {@link #debt}. */
  public static final int MAX_DEBT = 512;

  /** A job that reads no more rows than this is quick. */
  static final int QUICK_ROWS = 5_000;

  private static final long MIN_SEGMENT_BYTES = 256 << 10;
  private static final long MAX_SPANNING_BYTES = 4 << 20;

  /** Eager minor compactions are this far apart. */
  private static final long MINOR_PAUSE_MS = 1_000;

  /**
   * A seal that follows so many bytes within so long is part of a bulk load. No run is then eager.
   */
  private static final long BULK_BYTES = 2 << 20;

  private static final long BULK_MS = 2_000;
  private static final long RETRY_MS = 1_000;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final PlannerState planner;
  private final ReplicaSet collection;
  private final Losses losses;
  private final BacklogMerges backlog;
  private final Conversions conversions;
  private final Ledgers ledgers;
  private final Workers workers;
  private final List<Job> running = new ArrayList<>();

  /** Only the adviser's thread may touch it. */
  private final Surveyor surveyor = new Surveyor();

  // What the next survey is to hear of.
  private final Map<Long, ReplicaReport.Waste> waste = new LinkedHashMap<>();
  private final List<Situation.Unfit> unfit = new ArrayList<>();
  private boolean hasNews;

  private @Nullable Situation asked;
  private boolean answered;
  private Survey survey = Survey.NOTHING;
  private final List<Job> proposed = new ArrayList<>();

  private @Nullable String failure;
  private long retryAt;
  private long minorAt = LONG_AGO;
  private long summaryAt = LONG_AGO;
  private long bulkUntil;
  private long recentBytes;
  private long sealedAt;
  private long overQuotaUntil = LONG_AGO;

  public Compaction(
      PlannerState planner,
      ReplicaSet collection,
      Reservations reservations,
      Losses losses,
      Ledgers ledgers,
      Workers workers) {
    this.planner = planner;
    this.collection = collection;
    this.losses = losses;
    this.backlog = new BacklogMerges(collection, reservations);
    this.conversions = new Conversions(collection);
    this.ledgers = ledgers;
    this.workers = workers;
  }

  public BuildRules rules() {
    long cap = maxSegmentBytes();
    return new BuildRules(
            collection.state().newestSpec(),
            planner.catalog().uploadEpoch(),
            cap,
            Math.min(cap / 2, MAX_SPANNING_BYTES))
        .withEdits(collection.state().current().hasEdits())
        .skipping(planner.catalog().skippedEpochs());
  }

  /** A segment must fit the slot of each of its nodes, and the heap of any worker. */
  private long maxSegmentBytes() {
    long cap = Math.min(planner.settings().maxSegmentBytes(), workers.buildableBytes());
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.askedShards().isEmpty()) {
        cap = Math.min(cap, Math.max(MIN_SEGMENT_BYTES, ledgers.of(replica.node()).step()));
      }
    }
    return cap;
  }

  public void sealed(long bytes) {
    long now = collection.now();
    recentBytes = recentBytes * Math.max(0, 2 * BULK_MS - (now - sealedAt)) / (2 * BULK_MS);
    bulkUntil = recentBytes >= BULK_BYTES ? now + BULK_MS : bulkUntil;
    recentBytes += bytes;
    sealedAt = now;
  }

  /** A writer was pushed back, so the pause in its writes is not their end. */
  public void pushedBack() {
    bulkUntil = collection.now() + BULK_MS;
  }

  /** A write was refused for the quota, so any waste at all is worth a rewrite for a while. */
  public void overQuota() {
    overQuotaUntil = collection.now() + Ledger.DEMAND_MS;
  }

  public void reported(List<ReplicaReport.Waste> news) {
    for (ReplicaReport.Waste each : news) {
      waste.merge(each.segment(), each, (a, b) -> a.hiddenRows() >= b.hiddenRows() ? a : b);
      hasNews = true;
    }
  }

  /**
   * Discards a compaction that lacks so many bytes, to try a coarser cut. One that was ordered and
   * has none left stays, so that shards are moved for it.
   */
  public void unfit(Waiting change, long lack) {
    CollectionState state = collection.state();
    boolean ordered =
        Footprint.inputs(change)
            .flatMap(id -> state.current().piece(id).stream())
            .anyMatch(
                piece ->
                    !piece.isSummary() && piece.segment().change() <= state.counters().rewrite());
    if (!ordered || Footprint.cutsByShards(change)) {
      unfit.add(new Situation.Unfit(change, room() + lack));
      hasNews = true;
      proposed.clear();
      losses.discard(change);
    }
  }

  /** Whether the last survey is out of date. */
  boolean needsSurvey() {
    if (collection.state().spec().opaque() || collection.state().opening() != null) {
      return false; // Its own pipeline compacts it, or its rows are all being replaced.
    }
    Situation last = asked;
    return last == null
        || !isOfPresentSegments(last)
        || survey.more()
        || !losses.lost().isEmpty()
        || (survey.awaitsRoom() && last.room() != room())
        || !last.conditions().equals(conditions());
  }

  private boolean isOfPresentSegments(Situation last) {
    CollectionState state = collection.state();
    return !hasNews
        && last.state().current().number() == state.current().number()
        && last.state().counters().equals(state.counters())
        && last.state().waiting().size() == state.waiting().size()
        && last.state().spec().equals(state.spec())
        && last.state().placement().serving().equals(state.placement().serving());
  }

  /** Notes all that a survey reads. The work that it returns may be done on any thread. */
  Supplier<Survey> beginSurvey() {
    long now = collection.now();
    var lost = new HashMap<StoredObject, Boolean>();
    losses.lost().keySet().forEach(object -> lost.put(object, losses.isGone(object)));
    var situation =
        new Situation(
            collection.state(),
            rules(),
            conditions(),
            List.copyOf(running),
            List.copyOf(waste.values()),
            List.copyOf(unfit),
            lost,
            room(),
            keptLedgers().mapToLong(Ledger::step).min().orElse(Integer.MAX_VALUE),
            now - minorAt < MINOR_PAUSE_MS,
            now < bulkUntil,
            now - sealedAt,
            now - summaryAt);
    waste.clear();
    unfit.clear();
    hasNews = false;
    asked = situation;
    answered = false;
    return () -> surveyor.survey(situation);
  }

  /** {@code result} is null if the adviser failed. */
  void surveyed(@Nullable Survey result) {
    boolean hadWork = survey.more() || !proposed.isEmpty();
    answered = true;
    hasNews |= result == null;
    survey = Objects.requireNonNullElse(result, Survey.NOTHING);
    proposed.clear();
    proposed.addAll(unfit.isEmpty() ? survey.jobs() : List.of());
    boolean hasWork = !proposed.isEmpty();
    if (survey.more() || hasWork != hadWork) {
      collection.wakeAtNextTick();
    }
  }

  private Situation.Conditions conditions() {
    long patchedBytes = 0;
    for (ReplicaState replica : collection.replicas()) {
      patchedBytes = Math.max(patchedBytes, Footprint.patched(replica));
    }
    return new Situation.Conditions(
        collection.now() < overQuotaUntil
            ? Pressure.DEMAND
            : keptLedgers().map(Pressure::of).reduce(Pressure.NONE, Pressure::or),
        LogRoom.isDue(planner.catalog(), collection.state()),
        collection.isCoveredBy(ReplicaState::isRoutable),
        maxSegmentBytes(),
        patchedBytes);
  }

  /** The ledgers of the copies that were asked for. A copy for heat shapes no segment. */
  private Stream<Ledger> keptLedgers() {
    var kept = new ArrayList<Ledger>();
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.askedShards().isEmpty() && replica.node().isLive()) {
        kept.add(ledgers.of(replica.node()));
      }
    }
    return kept.stream();
  }

  private long room() {
    return keptLedgers()
        .mapToLong(
            ledger -> collection.isDraft() ? ledger.spare() : ledger.room(Ledger.Line.CAN_WAIT, 0))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The jobs that may start now, most urgent first. Proposals have yet to be checked again. */
  List<Job> candidates() {
    if (collection.isDropped() || collection.state().spec().opaque()) {
      return List.of();
    } else if (collection.now() < retryAt) {
      collection.wakeAtNextTick();
      return List.of();
    }
    var jobs = new ArrayList<>(forWaitingSeals());
    jobs.addAll(proposed);
    return jobs;
  }

  private List<Job> forWaitingSeals() {
    Waiting.Seal opening = collection.state().opening();
    if (opening == null
        && !collection.isDraft()
        && losses.lost().isEmpty()
        && !backlog.mayHaveWork()) {
      return List.of();
    }
    BuildRules rules = rules();
    var jobs = new ArrayList<Job>();
    for (Losses.Mend mend : losses.toMend()) {
      if (!isSwapping(collection.state(), running, mend.segment().id(), mend.field())) {
        jobs.add(new Job.Rebuild(rules, mend.segment(), mend.field(), false));
      }
    }
    if (opening != null) {
      jobs.addAll(conversions.trailJobs(rules, running));
      return jobs;
    }
    jobs.addAll(conversions.jobs(rules, running));
    if (running.stream().noneMatch(Job.Fold.class::isInstance)) {
      boolean compacts = !running.isEmpty() || !proposed.isEmpty();
      List<Segment> inputs =
          backlog.choose(rules, workers.buildableBytes(), compacts).stream()
              .flatMap(seal -> seal.segments().stream())
              .toList();
      if (!inputs.isEmpty()) {
        jobs.add(new Job.Fold(rules, inputs, isQuick(inputs.stream().map(Piece::whole))));
      }
    }
    if (conversions.oldest().isPresent()) {
      collection.wakeAtNextTick();
    }
    return jobs;
  }

  /** Takes a candidate in order to start it, unless it is a proposal that has been overtaken. */
  @SuppressWarnings("ReferenceEquality") // Comparing two jobs would read all their pieces.
  boolean take(Job job) {
    if (proposed.removeIf(each -> each == job) && !stillHolds(job)) {
      hasNews = true;
      collection.wakeAtNextTick();
      return false;
    }
    running.add(job);
    conversions.started(job);
    if (job instanceof Job.Summarize) {
      summaryAt = collection.now();
    } else if (job instanceof Job.Compact compact && compact.gather()) {
      minorAt = collection.now();
    }
    return true;
  }

  /** What a job reads must still be in current, and what it replaces must be free. */
  private boolean stillHolds(Job job) {
    CollectionState state = collection.state();
    Predicate<Piece> inCurrent = piece -> state.current().piece(piece.id()).isPresent();
    if (state.opening() != null
        || !Objects.requireNonNull(asked).state().spec().equals(state.spec())) {
      return false;
    }
    return switch (job) {
      case Job.Compact compact -> {
        Set<Long> taken = taken(state, running);
        yield compact.inputs().stream()
                .allMatch(
                    input ->
                        !taken.contains(input.id())
                            && state.current().piece(input.id()).equals(Optional.of(input)))
            && Stream.ofNullable(compact.context()).flatMap(List::stream).allMatch(inCurrent);
      }
      case Job.Rebuild rebuild ->
          state
                  .current()
                  .piece(rebuild.segment().id())
                  .map(Piece::segment)
                  .equals(Optional.of(rebuild.segment()))
              && !isSwapping(state, running, rebuild.segment().id(), rebuild.field());
      case Job.Summarize summary ->
          !Summaries.isUnderWay(state, running)
              && summary.replaced().equals(ChangeRules.summaryInputs(state));
      default -> true;
    };
  }

  /** The segments that a running or a waiting compaction replaces. */
  static Set<Long> taken(CollectionState state, List<Job> running) {
    var taken = new HashSet<>(ChangeRules.taken(state).keySet());
    for (Job job : running) {
      if (job instanceof Job.Compact compact) {
        compact.inputs().forEach(input -> taken.add(input.id()));
      }
    }
    return taken;
  }

  static boolean isSwapping(CollectionState state, List<Job> running, long segment, String field) {
    return running.stream()
            .anyMatch(
                job ->
                    job instanceof Job.Rebuild rebuild
                        && rebuild.segment().id() == segment
                        && rebuild.field().equals(field))
        || state.waiting().stream()
            .anyMatch(
                change ->
                    change instanceof Waiting.Swap swap
                        && swap.segment() == segment
                        && swap.index().field().equals(field));
  }

  static boolean isQuick(Stream<Piece> read) {
    return read.mapToLong(piece -> piece.content().rowCount()).sum() <= QUICK_ROWS;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two jobs would read all their pieces.
  void ended(Job job, @Nullable String why, @Nullable StoredObject lost) {
    running.removeIf(each -> each == job);
    failure = why;
    retryAt = why == null ? retryAt : collection.now() + RETRY_MS;
    hasNews = true;
    if (lost != null) {
      losses.missed(lost);
    }
    collection.wake();
  }

  ReplicaSet collection() {
    return collection;
  }

  /** See {@link Survey#debt}. */
  public int debt() {
    return survey.debt();
  }

  /** See {@link Survey#wantedBytes}. */
  long wantedBytes() {
    return proposed.isEmpty() ? 0 : survey.wantedBytes();
  }

  /** Whether a job runs, or is known to be needed. */
  public boolean hasWork() {
    boolean surveys = !collection.state().spec().opaque() && collection.state().opening() == null;
    return !running.isEmpty()
        || (surveys && (survey.more() || !proposed.isEmpty()))
        || conversions.oldest().isPresent()
        || (!collection.state().spec().opaque() && !forWaitingSeals().isEmpty());
  }

  /** Whether {@link #hasWork} is known for the collection as it is now. */
  public boolean isSurveyed() {
    Situation last = asked;
    return collection.state().spec().opaque()
        || collection.state().opening() != null
        || (last != null && answered && isOfPresentSegments(last));
  }

  public Conversions conversions() {
    return conversions;
  }

  public int runningJobs() {
    return running.size();
  }

  /** Why the last job failed, if it did. */
  public @Nullable String failure() {
    return failure;
  }
}
