package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.status.Problem;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live workers, and which of them gets the next job. One whose jobs keep failing is routed
 * around like a dead one, and tried again after pauses that double.
 */
public final class Workers {
  /** One failure proves little: a job also fails when a newer change has overtaken it. */
  private static final int SICK_AFTER = 2;

  private static final long FIRST_PAUSE_MS = 1_000;
  private static final int MAX_DOUBLINGS = 4;

  /** A job that is running, for a collection or for the store as a whole. */
  record Running(@Nullable CollectionJobs owner, Job job, long sentAt) {}

  static final class Worker {
    final String id;
    final Map<Long, Running> running = new LinkedHashMap<>();
    private FromPeer.WorkerBeat beat;
    private long heardAt;
    private int quickJobs;
    private int failures;
    private long pausedUntil;
    private @Nullable PassedOn passedOn;

    private Worker(String id, FromPeer.WorkerBeat beat) {
      this.id = id;
      this.beat = beat;
    }

    /** It has a lane for quick jobs and one for long. A sick worker is tried with one job. */
    private int freeSlots(boolean quick) {
      int free = failures >= SICK_AFTER ? 1 : beat.slots() * (quick ? Job.QUICK_PER_SLOT : 1);
      return free - (quick ? quickJobs : running.size() - quickJobs);
    }

    void start(long id, Running job) {
      running.put(id, job);
      quickJobs += job.job().quick() ? 1 : 0;
    }

    Running end(long id) {
      Running job = Objects.requireNonNull(running.remove(id));
      quickJobs -= job.job().quick() ? 1 : 0;
      return job;
    }
  }

  private final PlannerState planner;
  private final Map<String, Worker> workers = new LinkedHashMap<>();
  private long buildableBytes = Long.MAX_VALUE;

  public Workers(PlannerState planner) {
    this.planner = planner;
  }

  Worker heard(String id, FromPeer.WorkerBeat beat) {
    Worker worker = workers.computeIfAbsent(id, _ -> new Worker(id, beat));
    worker.beat = beat;
    worker.heardAt = planner.listenedMs();
    measure();
    return worker;
  }

  @Nullable Worker find(String id) {
    return workers.get(id);
  }

  @Nullable Worker remove(String id) {
    Worker worker = workers.remove(id);
    measure();
    return worker;
  }

  private void measure() {
    workers.values().stream()
        .mapToLong(
            worker -> Objects.requireNonNullElse(worker.beat.maxSegmentBytes(), Long.MAX_VALUE))
        .min()
        .ifPresent(bytes -> buildableBytes = bytes);
  }

  List<String> silent() {
    return workers.values().stream()
        .filter(worker -> planner.listenedMs() - worker.heardAt > Timing.SILENCE_MS)
        .map(worker -> worker.id)
        .toList();
  }

  void judge(Worker worker, boolean succeeded) {
    worker.failures = succeeded ? 0 : worker.failures + 1;
    worker.pausedUntil =
        worker.failures < SICK_AFTER
            ? 0
            : planner.now()
                + (FIRST_PAUSE_MS << Math.min(worker.failures - SICK_AFTER, MAX_DOUBLINGS));
  }

  /** A worker has finished a job, and so ended these failures, which may be other workers'. */
  void finished(String id, Job job, List<Setbacks.Setback> ended) {
    long bytes = Setbacks.largestInputBytes(job);
    for (Setbacks.Setback setback : ended) {
      Worker failed = workers.get(setback.worker());
      if (failed != null && !failed.id.equals(id)) {
        var more = new PassedOn(setback.lastAlone(), bytes);
        failed.passedOn = failed.passedOn == null ? more : failed.passedOn.plus(more);
      }
    }
    Worker worker = workers.get(id);
    if (worker != null && worker.passedOn != null && bytes >= worker.passedOn.smallestBytes()) {
      worker.passedOn = null;
    }
  }

  /** Those that keep failing what others can do. */
  Stream<Problem> problems() {
    return workers.values().stream()
        .flatMap(worker -> Stream.ofNullable(worker.passedOn))
        .flatMap(passedOn -> passedOn.problem(planner.now()).stream());
  }

  /** The workers that are not paused, or all of them if every one is. */
  private List<Worker> usable() {
    List<Worker> well =
        workers.values().stream().filter(worker -> worker.pausedUntil <= planner.now()).toList();
    return well.isEmpty() ? List.copyOf(workers.values()) : well;
  }

  @Nullable Worker idlest(boolean quick) {
    Worker idlest = null;
    int most = 0;
    for (Worker worker : usable()) {
      // One that is being tried again goes first, or it would never show that it is well.
      int free = worker.freeSlots(quick);
      int rank = free > 0 && worker.failures >= SICK_AFTER ? Integer.MAX_VALUE : free;
      if (rank > most) {
        idlest = worker;
        most = rank;
      }
    }
    return idlest;
  }

  /** The same one for all of a collection's jobs, which has their inputs, unless it is full. */
  @Nullable Worker usualFor(long collection, boolean quick) {
    List<Worker> all = usable().stream().sorted(Comparator.comparing(worker -> worker.id)).toList();
    Worker usual = all.isEmpty() ? null : all.get(Math.floorMod(collection, all.size()));
    return usual != null && usual.freeSlots(quick) > 0 ? usual : idlest(quick);
  }

  /** The largest segment that every live worker can build. */
  public long buildableBytes() {
    return buildableBytes;
  }

  public Set<String> ids() {
    return Collections.unmodifiableSet(workers.keySet());
  }

  /** Where nodes should send writes. */
  public List<String> addresses() {
    return usable().stream().map(worker -> worker.beat.address()).sorted().toList();
  }
}
