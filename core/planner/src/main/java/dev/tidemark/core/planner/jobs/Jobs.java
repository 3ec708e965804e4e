package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.compaction.Survey;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.status.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands jobs to workers. Collections take turns in each lane. Jobs are soft state: one that is lost
 * is planned again, and if it was only thought lost, the catalog rejects whichever result is
 * second.
 */
public final class Jobs {
  /** A job that its worker does not list this long after it was sent never arrived. */
  private static final long ARRIVAL_MS = 3_000;

  private static final int FILES_PER_DELETE = 1_000;

  /** One question surveys so many collections at most, so that asking it is a short step. */
  private static final int MAX_SURVEYED = 32;

  private final PlannerState planner;
  private final Workers workers;

  private final SequencedSet<CollectionJobs> quickTurns = new LinkedHashSet<>();
  private final SequencedSet<CollectionJobs> longTurns = new LinkedHashSet<>();
  private final Adviser adviser;
  private final SequencedSet<CollectionJobs> toSurvey = new LinkedHashSet<>();

  /** The collections that are far behind, or whose jobs would free memory on a tight node. */
  private final Set<CollectionJobs> urgent = new LinkedHashSet<>();

  private final UndeletedFiles undeleted;
  private final HeldFiles held = new HeldFiles();
  private Job.@Nullable Sweep sweep;
  private Optional<Problem> failedSweep = Optional.empty();
  private long lastJob;

  public Jobs(PlannerState planner, Workers workers, Adviser adviser) {
    this.adviser = adviser;
    this.planner = planner;
    this.workers = workers;
    undeleted = new UndeletedFiles(planner.output());
    // What the last planner was about to delete is of any epoch, and only a listing can find it.
    sweep = planner.catalog().lastCollectionId() == 0 ? null : new Job.Sweep(Long.MAX_VALUE);
  }

  public void beat(String peer, FromPeer.WorkerBeat beat) {
    Workers.Worker worker = workers.heard(peer, beat);
    for (var job : List.copyOf(worker.running.entrySet())) {
      boolean listed =
          beat.term() == planner.catalog().term() && beat.running().contains(job.getKey());
      if (!listed && planner.now() - job.getValue().sentAt() > ARRIVAL_MS) {
        end(worker, job.getKey(), false, null);
      }
    }
  }

  public void ended(String peer, FromPeer.JobEnded ended) {
    Workers.Worker worker = workers.find(peer);
    if (worker != null
        && ended.term() == planner.catalog().term()
        && worker.running.containsKey(ended.id())) {
      workers.judge(worker, ended.failure() == null || ended.failedForGood());
      end(worker, ended.id(), ended.failure() == null, ended);
    }
  }

  public void remove(String peer) {
    Workers.Worker worker = workers.remove(peer);
    if (worker != null) {
      List.copyOf(worker.running.keySet()).forEach(id -> end(worker, id, false, null));
    }
  }

  private void end(Workers.Worker worker, long id, boolean done, FromPeer.@Nullable JobEnded news) {
    Workers.Running job = worker.end(id);
    planner.uploads().end(id);
    CollectionJobs owner = job.owner();
    if (owner != null) {
      owner.ended(job.job(), worker.id, news);
      review(owner);
    } else if (!done && job.job() instanceof Job.Delete delete) {
      undeleted.addAll(delete.files());
    } else if (news == null && sweep == null && job.job() instanceof Job.Sweep lost) {
      sweep = lost;
    } else if (news != null && job.job() instanceof Job.Sweep) {
      failedSweep = Optional.ofNullable(news.failure()).map(why -> sweepProblem(worker.id, why));
    }
  }

  private static Problem sweepProblem(String worker, String why) {
    return new Problem(
        Problem.Kind.WARNING,
        worker,
        "the last sweep of the store failed, on worker %s: %s".formatted(worker, why),
        "mend what it names; this ends with the next sweep that succeeds");
  }

  /** Those of no one collection. A failed sweep is kept here, as the next may be another's. */
  public List<Problem> problems() {
    return Stream.concat(failedSweep.stream(), workers.problems()).toList();
  }

  /** Has the collection surveyed if it has changed, and queues it for the jobs that it has. */
  public void review(CollectionJobs collection) {
    if (collection.compaction().needsSurvey()) {
      toSurvey.add(collection);
    }
    queue(collection);
  }

  /** For one that has no job running, and whose runtime is going. */
  public void forget(CollectionJobs collection) {
    Stream.of(toSurvey, quickTurns, longTurns, urgent).forEach(all -> all.remove(collection));
  }

  private void queue(CollectionJobs collection) {
    for (Job job : collection.candidates()) {
      SequencedSet<CollectionJobs> turns = job.quick() ? quickTurns : longTurns;
      if (job instanceof Job.Verify) {
        // It ends a job that has had its turn. Behind 10,000 others, no flush freed its tail.
        turns.addFirst(collection);
      } else {
        turns.add(collection);
      }
    }
    if (isUrgent(collection)) {
      urgent.add(collection);
    }
  }

  public HeldFiles held() {
    return held;
  }

  public void orderSweep() {
    sweep = sweep == null ? new Job.Sweep(planner.catalog().uploadFloor()) : sweep;
  }

  public void tick() {
    workers.silent().forEach(this::remove);
    undeleted.addAll(held.released(planner.now()));
    undeleted.addAll(planner.garbage().collect(planner.catalog(), planner.now()));
    if (undeleted.hasDeletable() && workers.idlest(true) != null) {
      List<String> files =
          undeleted.takeDeletable(FILES_PER_DELETE).stream()
              .filter(file -> !held.spares(file))
              .toList();
      if (!files.isEmpty()) {
        start(null, new Job.Delete(files));
      }
    }
    if (sweep != null && start(null, sweep)) {
      sweep = null;
    }
  }

  /** To be called at the end of each turn. */
  public void dispatch() {
    takeTurns(quickTurns, true);
    takeTurns(longTurns, false);
  }

  /** Asks the adviser about some collections that have changed, and says whether there were any. */
  public boolean survey() {
    if (toSurvey.isEmpty() || !adviser.isIdle()) {
      return false;
    }
    var collections = new ArrayList<CollectionJobs>();
    while (!toSurvey.isEmpty() && collections.size() < MAX_SURVEYED) {
      CollectionJobs collection = toSurvey.removeFirst();
      if (!collection.isDropped() && collection.compaction().needsSurvey()) {
        collections.add(collection);
      }
    }
    List<Supplier<Survey>> work =
        collections.stream().map(each -> each.compaction().beginSurvey(each.running())).toList();
    adviser.ask(
        () -> work.stream().map(Supplier::get).toList(),
        surveys -> {
          for (int at = 0; at < collections.size(); at++) {
            collections.get(at).compaction().surveyed(surveys == null ? null : surveys.get(at));
            queue(collections.get(at));
          }
        });
    return true;
  }

  /** A collection starts one job a turn, or as many as it likes while nobody else waits. */
  private void takeTurns(SequencedSet<CollectionJobs> turns, boolean quick) {
    while (!turns.isEmpty() && workers.idlest(quick) != null) {
      CollectionJobs collection = next(turns);
      turns.remove(collection);
      boolean started = false;
      for (Job job : collection.candidates()) {
        if (job.quick() != quick) {
          continue;
        }
        if ((started && !turns.isEmpty()) || workers.idlest(quick) == null) {
          turns.add(collection);
          break;
        } else if (collection.take(job)) {
          started = start(collection, job);
        }
      }
    }
  }

  private static boolean isUrgent(CollectionJobs collection) {
    return !collection.isDropped()
        && (collection.compaction().debt() >= Compaction.FAR_BEHIND
            || collection.compaction().wantedBytes() > 0);
  }

  /**
   * The collection that is furthest behind goes first, and then the one that frees the most where
   * memory is tight. With equal turns, one with a thousand segments waiting got no more than each
   * of sixty that had twelve (CompactionTest).
   */
  private CollectionJobs next(SequencedSet<CollectionJobs> turns) {
    urgent.removeIf(each -> !isUrgent(each));
    return urgent.stream()
        .filter(turns::contains)
        .max(
            Comparator.comparingInt(
                    (CollectionJobs each) ->
                        Math.max(each.compaction().debt(), Compaction.FAR_BEHIND - 1))
                .thenComparingLong(each -> each.compaction().wantedBytes()))
        .orElse(turns.getFirst());
  }

  private boolean start(@Nullable CollectionJobs owner, Job job) {
    Workers.Worker worker =
        owner != null && job instanceof Job.Convert convert && convert.keeps()
            ? workers.usualFor(owner.collectionId(), job.quick())
            : workers.idlest(job.quick());
    if (worker == null) {
      return false;
    }
    worker.start(++lastJob, new Workers.Running(owner, job, planner.now()));
    if (owner != null) {
      planner.uploads().begin(lastJob, owner.collectionId());
    }
    planner.output().send(worker.id, new ToPeer.Work(planner.catalog().term(), lastJob, job));
    return true;
  }
}
