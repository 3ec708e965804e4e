package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compaction's part on the promoting thread, for one collection. It chooses nothing: it tells the
 * {@link Surveyor} how things stand, and checks each job that comes back before it starts.
 */
public final class Compaction {
  /** Writers are stopped at this {@link #debt}. */
  public static final int MAX_DEBT = 512;

  /** At this debt a collection goes first. So many segments fill one job. */
  public static final int FAR_BEHIND = 64;

  /** A job that reads no more rows than this is quick. */
  static final int QUICK_ROWS = 5_000;

  private static final long MIN_SEGMENT_BYTES = 256 << 10;
  private static final long MAX_SPANNING_BYTES = 4 << 20;

  /** Eager minor compactions are this far apart. */
  private static final long MINOR_PAUSE_MS = 1_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final PlannerState planner;
  private final ReplicaSet collection;
  private final Reservations reservations;
  private final Losses losses;
  private final Ledgers ledgers;
  private final WriteAdmission writes;
  private final LongSupplier buildableBytes;

  /** Only the adviser's thread may touch it. */
  private final Surveyor surveyor = new Surveyor();

  // What the next survey is to hear of.
  private final Map<Long, ReplicaReport.Waste> waste = new LinkedHashMap<>();
  private final List<Situation.Unfit> unfit = new ArrayList<>();
  private boolean hasNews;

  // The last survey, and those of its jobs that have not started.
  private @Nullable Situation asked;
  private boolean answered;
  private Survey survey = Survey.NOTHING;
  private final List<Job> proposed = new ArrayList<>();

  // When things last happened, which says what may wait.
  private final BulkLoad bulkLoad = new BulkLoad();
  private long minorAt = LONG_AGO;
  private long summaryAt = LONG_AGO;

  /**
   * What came before is not known. A sleeper forgets it each time, and so takes it to be many. The
   * others take it to be none, or a new planner would summarize them all at once.
   */
  private long bytesSinceSummary;

  private long overQuotaUntil = LONG_AGO;

  private List<ShardSet> toPart = List.of();

  /**
   * @param buildableBytes the largest segment that every worker can build
   */
  public Compaction(
      PlannerState planner,
      ReplicaSet collection,
      Reservations reservations,
      Losses losses,
      Ledgers ledgers,
      WriteAdmission writes,
      LongSupplier buildableBytes) {
    this.planner = planner;
    this.collection = collection;
    this.reservations = reservations;
    this.losses = losses;
    this.ledgers = ledgers;
    this.writes = writes;
    this.buildableBytes = buildableBytes;
    bytesSinceSummary = collection.state().isAsleep() ? Long.MAX_VALUE / 2 : 0;
  }

  public BuildRules rules() {
    long cap = maxSegmentBytes();
    return new BuildRules(
            collection.state().newestSpec(),
            planner.catalog().uploadEpoch(),
            cap,
            Math.min(cap / 2, MAX_SPANNING_BYTES))
        .withEdits(
            collection.state().current().hasEdits() || collection.state().tail().log().hasEdits())
        .withUnlimitedRows(planner.catalog().level() >= FeatureLevels.THIRD)
        .keepingDeletes(planner.catalog().draftsNeedDeletesOf(collection.state()))
        .skipping(planner.catalog().uploadEpoch() - planner.catalog().ageOf(collection.name()));
  }

  /** A segment must fit the slot of each of its nodes, and the heap of any worker. */
  public long maxSegmentBytes() {
    long cap = Math.min(planner.settings().maxSegmentBytes(), buildableBytes.getAsLong());
    if (collection.maySleep()) {
      return Math.min(cap, Math.max(MIN_SEGMENT_BYTES, ledgers.wakeRoom().segmentCap()));
    }
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.askedShards().isEmpty()) {
        long fits = ledgers.of(replica.node()).segmentCap();
        cap = Math.min(cap, Math.max(MIN_SEGMENT_BYTES, fits));
      }
    }
    return cap;
  }

  public void sealed(long bytes) {
    bulkLoad.sealed(bytes, collection.now());
    bytesSinceSummary += bytes;
  }

  /** A small write has been saved, with so many bytes of lines. */
  public void appended(long bytes) {
    sealed(0);
    bytesSinceSummary += bytes;
  }

  /** A writer was pushed back, so the pause in its writes is not their end. */
  public void pushedBack() {
    bulkLoad.prolong(collection.now());
  }

  /** A write was refused for the quota, so any waste at all is worth a rewrite for a while. */
  public void overQuota() {
    overQuotaUntil = collection.now() + Ledger.DEMAND_MS;
  }

  /** Each of these runs of shards is to get segments of its own, so that it can move. */
  public void part(List<ShardSet> runs) {
    toPart = runs;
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
    if (!isOrdered(collection.state(), change) || Footprint.cutsByShards(change)) {
      unfit.add(new Situation.Unfit(change, room() + lack));
      hasNews = true;
      proposed.clear();
      losses.discard(change);
    }
  }

  static boolean isOrdered(CollectionState state, Waiting compaction) {
    return Footprint.inputs(compaction)
        .flatMap(id -> state.current().piece(id).stream())
        .anyMatch(
            piece -> !piece.isSummary() && piece.segment().change() <= state.counters().rewrite());
  }

  /** Whether the last survey is out of date. */
  public boolean needsSurvey() {
    if (!isCompactedHere()) {
      return false;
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
        && last.state().checkpoints().size() == state.checkpoints().size()
        && last.state().placement().serving().equals(state.placement().serving());
  }

  /** Notes all that a survey reads. The work that it returns may be done on any thread. */
  public Supplier<Survey> beginSurvey(List<Job> running) {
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
            bulkLoad.isOn(now),
            bulkLoad.quietMs(now),
            now - summaryAt,
            bytesSinceSummary);
    waste.clear();
    unfit.clear();
    hasNews = false;
    asked = situation;
    answered = false;
    return () -> surveyor.survey(situation);
  }

  /** {@code result} is null if the adviser failed. */
  public void surveyed(@Nullable Survey result) {
    boolean hadWork = survey.more() || !proposed.isEmpty();
    answered = true;
    hasNews |= result == null;
    survey = Objects.requireNonNullElse(result, Survey.NOTHING);
    proposed.clear();
    proposed.addAll(unfit.isEmpty() ? survey.jobs() : List.of());
    discardOutdated();
    boolean hasWork = !proposed.isEmpty();
    if (survey.more() || hasWork != hadWork) {
      collection.wakeAtNextTick();
    }
  }

  /** Frees the inputs of the compactions that still lack room, and would now come out smaller. */
  private void discardOutdated() {
    if (survey.outdated().isEmpty() || collection.isDropped()) {
      return;
    }
    Set<Long> lacking = reservations.lackingRoom();
    for (Waiting change : collection.backlog().replacements()) {
      if (survey.outdated().contains(change.number()) && lacking.contains(change.number())) {
        losses.discard(change);
        collection.wake();
      }
    }
  }

  private Situation.Conditions conditions() {
    long patchedBytes = 0;
    for (ReplicaState replica : collection.replicas()) {
      patchedBytes = Math.max(patchedBytes, Footprint.patched(replica));
    }
    Pressure pressure = pressure();
    boolean stopped =
        pressure.isDemand()
            && bulkLoad.quietMs(collection.now()) >= Ledger.DEMAND_MS
            && collection.state().current().pieces().stream()
                .anyMatch(it -> it.content().isOfPatches());
    return new Situation.Conditions(
        pressure,
        collection.isCoveredBy(ReplicaState::isRoutable),
        maxSegmentBytes(),
        patchedBytes,
        writes.refusesPatches(),
        reservations.lackingRoom(),
        stopped,
        toPart);
  }

  private Pressure pressure() {
    Pressure ofNodes = keptLedgers().map(Pressure::of).reduce(Pressure.NONE, Pressure::or);
    return collection.now() < overQuotaUntil
            || (collection.maySleep() && !writes.demand().equals(Demand.NONE))
        ? ofNodes.or(Pressure.DEMAND)
        : ofNodes;
  }

  /** How a flush of the tail through {@code last} is to take in the segments, if that pays. */
  public Optional<Job.Flush.Merge> mergeFor(
      BuildRules rules, long last, long charge, List<Job> running) {
    CollectionState state = collection.state();
    if (!isCompactedHere() || !losses.lost().isEmpty()) {
      return Optional.empty();
    }
    Pressure price =
        keptLedgers().anyMatch(Ledger::hasCrampedTails) || pressure().isTight()
            ? Pressure.DEMAND
            : Pressure.NONE;
    long room = keptLedgers().mapToLong(Ledger::roomForFlush).min().orElse(Long.MAX_VALUE);
    return TailMerge.of(state, taken(state, running), rules, price, last, charge, room);
  }

  /** Whether its quota or one of its nodes refuses writes, so that any waste is wanted. */
  public boolean lacksRoom() {
    return pressure().isDemand();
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

  /** The jobs of the last survey that have not started, most urgent first. */
  public List<Job> proposed() {
    return Collections.unmodifiableList(proposed);
  }

  /** Notes that a job starts. False if it was proposed here, and has been overtaken since. */
  @SuppressWarnings("ReferenceEquality") // Comparing two jobs would read all their pieces.
  public boolean take(Job job, List<Job> running) {
    if (proposed.removeIf(each -> each == job) && !stillHolds(job, running)) {
      hasNews = true;
      collection.wakeAtNextTick();
      return false;
    }
    if (job instanceof Job.Summarize) {
      summaryAt = collection.now();
      bytesSinceSummary = 0;
    } else if (job instanceof Job.Compact compact && compact.gather()) {
      minorAt = collection.now();
    }
    return true;
  }

  public void jobEnded() {
    hasNews = true;
  }

  /** What a job reads must still be in current, and what it replaces must be free. */
  private boolean stillHolds(Job job, List<Job> running) {
    CollectionState state = collection.state();
    Predicate<Piece> inCurrent =
        piece -> piece.isCut() || state.current().piece(piece.id()).isPresent();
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
    var taken = new HashSet<>(state.takenByCompactions().keySet());
    for (Job job : running) {
      if (job instanceof Job.Compact compact) {
        compact.inputs().forEach(input -> taken.add(input.id()));
      } else if (job instanceof Job.Flush flush) {
        flush.inputs().forEach(input -> taken.add(input.id()));
      }
    }
    return taken;
  }

  public static boolean isSwapping(
      CollectionState state, List<Job> running, long segment, String field) {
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

  public static boolean isQuick(Stream<Piece> read) {
    return read.mapToLong(piece -> piece.content().rowCount()).sum() <= QUICK_ROWS;
  }

  /** See {@link Survey#debt}. */
  public int debt() {
    return survey.debt();
  }

  /** See {@link Survey#wantedBytes}. */
  public long wantedBytes() {
    return proposed.isEmpty() ? 0 : survey.wantedBytes();
  }

  /** Whether the last survey found something to do that has not started. */
  public boolean hasWork() {
    return isCompactedHere() && (survey.more() || !proposed.isEmpty());
  }

  /** Whether {@link #hasWork} is known for the collection as it is now. */
  public boolean isSurveyed() {
    Situation last = asked;
    return !isCompactedHere() || (last != null && answered && isOfPresentSegments(last));
  }

  /** It is not before it has nodes, whose budgets bound its segments ({@code FullRestoreTest}). */
  private boolean isCompactedHere() {
    CollectionState state = collection.state();
    return collection.mayBeRewritten()
        && (collection.isAsleep()
            ? !planner.nodes().isEmpty()
            : !state.placement().serving().isEmpty());
  }
}
