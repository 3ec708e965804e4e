package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.LogRoom;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.memory.Claim;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.memory.Right;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One collection's jobs: those that run, and those that it needs. */
public final class Compaction {
  /** Writers are stopped at this {@link #debt}. */
  public static final int MAX_DEBT = 512;

  /** Outputs wait in the store until there is room to stage them. This bounds how many. */
  private static final int MAX_OUTSTANDING = 64;

  /** A job that reads no more rows than this is quick. */
  private static final int QUICK_ROWS = 5_000;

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

  /** A segment whose rewrite found no room is cut less finely, until its nodes have that room. */
  private record Unfit(Cut finest, long room) {}

  private final PlannerState planner;
  private final ReplicaSet collection;
  private final Losses losses;
  private final BacklogMerges backlog;
  private final Summaries summaries;
  private final Conversions conversions;
  private final Ledgers ledgers;
  private final Workers workers;
  private final List<Job> running = new ArrayList<>();
  private final Map<Long, Integer> hidden = new HashMap<>();
  private final Map<Long, Unfit> unfit = new HashMap<>();
  private @Nullable String failure;
  private long retryAt;

  private long minorPausedUntil;
  private long bulkUntil;
  private long recentBytes;
  private long sealedAt;
  private int debt;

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
    this.backlog = new BacklogMerges(collection, reservations, losses);
    this.summaries = new Summaries(collection, losses, hidden);
    this.conversions = new Conversions(collection);
    this.ledgers = ledgers;
    this.workers = workers;
  }

  public BuildRules rules() {
    long cap = Math.min(planner.settings().maxSegmentBytes(), workers.buildableBytes());
    for (ReplicaState replica : collection.replicas()) {
      cap = Math.min(cap, Math.max(MIN_SEGMENT_BYTES, ledgers.of(replica.node()).step()));
    }
    return new BuildRules(
            collection.state().newestSpec(),
            planner.catalog().uploadEpoch(),
            cap,
            Math.min(cap / 2, MAX_SPANNING_BYTES))
        .withEdits(collection.state().current().hasEdits())
        .skipping(planner.catalog().skippedEpochs());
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

  public void reported(List<ReplicaReport.Waste> waste) {
    for (ReplicaReport.Waste each : waste) {
      if (each.hiddenRows() > hidden.getOrDefault(each.segment(), 0)) {
        hidden.put(each.segment(), each.hiddenRows());
        // Its rewrite is now smaller, and may fit.
        unfit.computeIfPresent(each.segment(), (_, its) -> its.finest() == Cut.NEVER ? null : its);
      }
    }
  }

  /**
   * Discards a compaction that lacks so many bytes, to try a coarser cut. One that was ordered and
   * has none left stays, so that shards are moved for it.
   */
  public void unfit(Waiting change, long lack) {
    List<Long> inputs = Footprint.inputs(change).toList();
    Cut tried =
        change.added().size() < 2
            ? Cut.WHOLE
            : inputs.stream()
                .map(unfit::get)
                .filter(Objects::nonNull)
                .map(Unfit::finest)
                .max(Comparator.naturalOrder())
                .orElse(Cut.BY_GROUP);
    if (tried.coarser() != Cut.NEVER || !Claim.isAsked(collection.state(), change)) {
      inputs.forEach(id -> unfit.put(id, new Unfit(tried.coarser(), room() + lack)));
      summaries.unfit(change);
      losses.discard(change);
    }
  }

  /**
   * What the collection needs at one moment.
   *
   * @param jobs those that could start now, most urgent first. No two rule each other out.
   * @param more whether others only wait for their time
   */
  public record Survey(List<Job> jobs, boolean more, int debt) {
    public boolean hasWork() {
      return more || !jobs.isEmpty();
    }
  }

  /** Changes nothing. */
  public Survey survey() {
    if (collection.state().spec().opaque()) {
      return new Survey(List.of(), false, 0); // Its own pipeline compacts it.
    }
    Waiting.Seal opening = collection.state().opening();
    if (opening != null) {
      var jobs = new ArrayList<>(mend(opening));
      jobs.addAll(collection.now() < retryAt ? List.of() : conversions.trailJobs(rules(), running));
      return new Survey(jobs, false, 0);
    }
    BuildRules rules = rules();
    CompactionPolicy.Facts facts = facts(rules);
    var policy = new CompactionPolicy(facts);
    var jobs = new ArrayList<>(conversions.jobs(rules, running));
    if (running.stream().noneMatch(Job.Fold.class::isInstance)) {
      List<Segment> inputs =
          backlog
              .choose(
                  rules, workers.buildableBytes(), !running.isEmpty() || !policy.runs().isEmpty())
              .stream()
              .flatMap(seal -> seal.segments().stream())
              .toList();
      if (!inputs.isEmpty()) {
        jobs.add(new Job.Fold(rules, inputs, isQuick(inputs.stream().map(Piece::whole))));
      }
    }
    int most = MAX_OUTSTANDING - running.size() - collection.backlog().replacements().size();
    var rewritten = new HashSet<>(facts.taken());
    boolean summarizing = running.stream().anyMatch(Job.Summarize.class::isInstance);
    Summaries.Need summary = summarizing ? Summaries.Need.NONE : summaries.need(sealedAt);
    if (summary == Summaries.Need.NOW) {
      jobs.add(summaries.job(rules));
    }
    boolean more = summary == Summaries.Need.SOON || conversions.oldest().isPresent();
    long now = collection.now();

    for (Run run : policy.runs()) {
      run.inputs().forEach(piece -> rewritten.add(piece.id()));
      boolean paused =
          run.eager() && !facts.tight() && now < (run.minor() ? minorPausedUntil : bulkUntil);
      // Minor compactions are never held back by the others, since they are what ends a backlog.
      if (paused || (!run.minor() && jobs.size() >= most)) {
        more = true;
      } else {
        jobs.add(job(rules, run, policy.debt() >= Jobs.FAR_BEHIND));
      }
    }
    for (Piece piece : collection.state().current().pieces()) {
      for (Index index : piece.content().indexes()) {
        // No version loads until all its lost indexes are rebuilt, however many they are.
        boolean outdated =
            !rules.spec().wants(index)
                && !rewritten.contains(piece.id())
                && !policy.isOrdered(piece);
        boolean gone = losses.isGone(index.object());
        if (outdated && !gone && jobs.size() >= most) {
          more = true;
        } else if ((gone || outdated) && !isSwapping(piece.id(), index.field())) {
          jobs.add(
              new Job.Rebuild(
                  rules,
                  piece.segment(),
                  index.field(),
                  piece.content().rowCount() <= QUICK_ROWS / 4));
        }
      }
    }
    return now < retryAt
        ? new Survey(List.of(), more || !jobs.isEmpty(), policy.debt())
        : new Survey(jobs, more, policy.debt());
  }

  /** All that is done for a collection whose rows are being replaced is to rebuild lost indexes. */
  private List<Job> mend(Waiting.Seal edition) {
    var jobs = new ArrayList<Job>();
    for (Segment segment :
        collection.now() < retryAt || collection.state().next() != null
            ? List.<Segment>of()
            : edition.segments()) {
      for (Index index : segment.content().indexes()) {
        if (losses.isGone(index.object()) && !isSwapping(segment.id(), index.field())) {
          jobs.add(new Job.Rebuild(rules(), segment, index.field(), false));
        }
      }
    }
    return jobs;
  }

  private CompactionPolicy.Facts facts(BuildRules rules) {
    var taken = new HashSet<>(ChangeRules.taken(collection.state()).keySet());
    for (Job job : running) {
      if (job instanceof Job.Compact compact) {
        compact.inputs().forEach(input -> taken.add(input.id()));
      }
    }
    var finest = new HashMap<Long, Cut>();
    unfit.forEach((id, its) -> finest.put(id, its.finest()));
    boolean tight = ledgers().anyMatch(Ledger::isTight);
    boolean logDue = LogRoom.isDue(planner.catalog(), collection.state());
    return new CompactionPolicy.Facts(
        collection.state(),
        rules,
        planner.settings(),
        taken,
        hidden,
        tight,
        logDue,
        finest,
        room(),
        ledgers().mapToLong(Ledger::step).min().orElse(Integer.MAX_VALUE));
  }

  private Stream<Ledger> ledgers() {
    return collection.replicas().stream()
        .filter(replica -> !replica.active().isEmpty())
        .map(replica -> ledgers.of(replica.node()));
  }

  private long room() {
    return ledgers().mapToLong(ledger -> ledger.room(Right.TIDY, 0)).min().orElse(Long.MAX_VALUE);
  }

  /** A collection that is {@code behind} keeps the quick lane for its minor compactions. */
  private Job job(BuildRules rules, Run run, boolean behind) {
    List<Piece> context = null;
    Set<Long> ids = run.inputs().stream().map(Piece::id).collect(Collectors.toSet());
    if (run.cleans()) {
      ShardSet shards = run.parts().stream().reduce(ShardSet.EMPTY, ShardSet::union);
      context =
          collection.state().current().piecesOf(shards).stream()
              .filter(piece -> !piece.isSummary() && !ids.contains(piece.id()))
              .toList();
    }
    boolean quick =
        context == null
            ? run.minor() || isQuick(run.inputs().stream())
            : isQuick(Stream.concat(run.inputs().stream(), context.stream()));
    // A segment from the days of a larger budget stays whole. Cut by shard, it could grow by half.
    long largest =
        run.inputs().stream()
            .filter(piece -> piece.shards().size() > 1)
            .mapToLong(piece -> piece.content().charge())
            .max()
            .orElse(0);
    long cap =
        Math.max(
            rules.maxSegmentBytes(),
            largest > rules.maxSegmentBytes() * 7 / 8 && run.parts().size() == 1 ? 2 * largest : 0);
    return new Job.Compact(
        rules.withMaxSegmentBytes(cap),
        run.inputs(),
        context,
        run.parts(),
        run.minor(),
        quick && (run.minor() || !behind));
  }

  private static boolean isQuick(Stream<Piece> read) {
    return read.mapToLong(piece -> piece.content().rowCount()).sum() <= QUICK_ROWS;
  }

  private boolean isSwapping(long segment, String field) {
    return running.stream()
            .anyMatch(
                job ->
                    job instanceof Job.Rebuild rebuild
                        && rebuild.segment().id() == segment
                        && rebuild.field().equals(field))
        || collection.state().waiting().stream()
            .anyMatch(
                change ->
                    change instanceof Waiting.Swap swap
                        && swap.segment() == segment
                        && swap.index().field().equals(field));
  }

  /** Surveys the collection in order to start its jobs. */
  Survey review() {
    CollectionState state = collection.state();
    hidden
        .keySet()
        .removeIf(id -> state.current().indexOf(id) < 0 && state.newest().indexOf(id) < 0);
    unfit
        .entrySet()
        .removeIf(
            each -> each.getValue().room() <= room() || state.current().indexOf(each.getKey()) < 0);
    Survey survey = survey();
    debt = survey.debt();
    return survey;
  }

  void started(Job job) {
    running.add(job);
    conversions.started(job);
    if (job instanceof Job.Summarize) {
      summaries.started();
    }
    if (job instanceof Job.Compact compact && compact.gather()) {
      minorPausedUntil = collection.now() + MINOR_PAUSE_MS;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two jobs would read all their pieces.
  void ended(Job job, @Nullable String why, @Nullable StoredObject lost) {
    running.removeIf(each -> each == job);
    conversions.ended(job, why);
    failure = why;
    retryAt = why == null ? retryAt : collection.now() + RETRY_MS;
    if (lost != null) {
      losses.missed(lost);
    }
    collection.wake();
  }

  ReplicaSet collection() {
    return collection;
  }

  /**
   * As of the last review, how many more segments there are than there would be if it kept up.
   * Fresh ones also count by their share of a node's memory.
   */
  public int debt() {
    return debt;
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
