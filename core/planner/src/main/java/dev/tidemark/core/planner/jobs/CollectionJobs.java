package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One collection's jobs: those that run, and those that could start. Most are proposed by its
 * {@link Compaction}. Those for seals that still wait are chosen here, on the promoting thread,
 * since a publish or a blocked write waits for them, and choosing them reads no segment of current.
 */
public final class CollectionJobs {
  /** After a failure the collection starts no job for this long. */
  private static final long RETRY_MS = 1_000;

  private final ReplicaSet collection;
  private final Compaction compaction;
  private final Losses losses;
  private final BacklogMerges backlog;
  private final Conversions conversions;
  private final ReadBacks readBacks;
  private final Flushes flushes;
  private final Workers workers;
  private final List<Job> running = new ArrayList<>();
  private final Setbacks setbacks = new Setbacks(this::hasSegment);
  private @Nullable String failure;
  private long retryAt;

  public CollectionJobs(
      ReplicaSet collection,
      Compaction compaction,
      Reservations reservations,
      Losses losses,
      Workers workers,
      Flushes flushes) {
    this.flushes = flushes;
    this.collection = collection;
    this.compaction = compaction;
    this.losses = losses;
    this.backlog = new BacklogMerges(collection, reservations);
    this.conversions = new Conversions(collection);
    this.readBacks = new ReadBacks(collection, losses);
    this.workers = workers;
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
    jobs.addAll(readBacks.jobs(running));
    // A flush that reads no segment gets through whatever is wrong with those.
    jobs.addAll(flushes.jobs(running, failure == null));
    jobs.addAll(compaction.proposed());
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
    BuildRules rules = compaction.rules();
    var jobs = new ArrayList<Job>();
    for (Losses.Mend mend : losses.toMend()) {
      if (!Compaction.isSwapping(collection.state(), running, mend.segment().id(), mend.field())) {
        jobs.add(new Job.Rebuild(rules, mend.segment(), mend.field(), false));
      }
    }
    if (opening != null) {
      jobs.addAll(conversions.sinceForkJobs(rules, running));
      return jobs;
    }
    jobs.addAll(conversions.jobs(rules, running));
    if (running.stream().noneMatch(Job.Fold.class::isInstance)) {
      boolean compacts = !running.isEmpty() || !compaction.proposed().isEmpty();
      List<Segment> inputs =
          backlog.choose(rules, workers.buildableBytes(), compacts).stream()
              .flatMap(seal -> seal.segments().stream())
              .toList();
      if (!inputs.isEmpty()) {
        jobs.add(
            new Job.Fold(rules, inputs, Compaction.isQuick(inputs.stream().map(Piece::whole))));
      }
    }
    if (conversions.oldest().isPresent()) {
      collection.wakeAtNextTick();
    }
    return jobs;
  }

  /** Takes a candidate in order to start it, unless it is a proposal that has been overtaken. */
  boolean take(Job job) {
    if (!compaction.take(job, running)) {
      return false;
    }
    running.add(job);
    conversions.started(job);
    flushes.started(job);
    return true;
  }

  /** {@code told} is null if the job was lost. */
  @SuppressWarnings("ReferenceEquality") // Comparing two jobs would read all their pieces.
  void ended(Job job, String worker, FromPeer.@Nullable JobEnded told) {
    FromPeer.JobEnded news = told == null || wasOvertaken(told) || wasRedefined(job) ? null : told;
    String why = told == null ? "the worker stopped, or never got it" : reportOf(told);
    if (why == null) {
      workers.finished(worker, job, setbacks.succeeded(job));
    } else if (told == null || news != null) {
      setbacks.failed(job, worker, why, running, collection.now());
    }
    running.removeIf(each -> each == job);
    if (job instanceof Job.Verify verify && told != null) {
      readBacks.ended(verify, told);
    }
    conversions.ended(job, news);
    compaction.jobEnded();
    failure = news == null ? null : why;
    retryAt = failure == null ? retryAt : collection.now() + RETRY_MS;
    if (news != null && news.lost() != null) {
      losses.missed(news.lost());
    }
    collection.wake();
  }

  private boolean hasSegment(long id) {
    CollectionState state = collection.state();
    return state.current().piece(id).isPresent()
        || state.waiting().stream().flatMap(it -> it.added().stream()).anyMatch(it -> it.id() == id)
        || state.sinceFork().stream()
            .flatMap(ChangesSinceFork::pieces)
            .anyMatch(it -> it.id() == id);
  }

  private static @Nullable String reportOf(FromPeer.JobEnded news) {
    return news.failure() == null ? null : Wait.REPORTED + news.failure();
  }

  /**
   * Whether it missed a file that was rightly deleted while it ran. That says nothing of the next
   * try, but once ended a draft's publish with a conflict ({@code DraftJobsTest}).
   */
  private boolean wasOvertaken(FromPeer.JobEnded news) {
    StoredObject lost = news.lost();
    return lost != null && !lost.inLog() && !FileUse.needed(collection.state()).contains(lost);
  }

  /**
   * A flush that began before new settings is refused. Its tail grows on, so the next cannot wait.
   */
  private boolean wasRedefined(Job job) {
    return job instanceof Job.Flush flush
        && flush.cut() == null
        && !flush.rules().spec().hasLayoutOf(collection.state().newestSpec());
  }

  /** Whether a job runs, or is known to be needed. */
  public boolean hasWork() {
    return !running.isEmpty()
        || compaction.hasWork()
        || flushes.hasWork()
        || readBacks.hasWork()
        || conversions.oldest().isPresent()
        || (!collection.state().spec().opaque() && !forWaitingSeals().isEmpty());
  }

  long collectionId() {
    return collection.state().spec().id();
  }

  boolean isDropped() {
    return collection.isDropped();
  }

  Compaction compaction() {
    return compaction;
  }

  public BacklogMerges backlog() {
    return backlog;
  }

  public Conversions conversions() {
    return conversions;
  }

  public Flushes flushes() {
    return flushes;
  }

  public ReadBacks readBacks() {
    return readBacks;
  }

  public List<Job> running() {
    return Collections.unmodifiableList(running);
  }

  /** The work that keeps failing, if any. */
  public Optional<Setbacks.Setback> setback() {
    return setbacks.lasting(running, collection.now());
  }

  /** Why the last job failed, if it did. */
  public @Nullable String failure() {
    return failure;
  }
}
