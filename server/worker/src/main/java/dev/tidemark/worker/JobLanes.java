package dev.tidemark.worker;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.engine.replay.MisfitException;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planner's jobs, from arrival until their end is reported. Quick and long jobs have separate
 * threads, so a slow rebuild never holds up the gathering of fresh seals.
 */
final class JobLanes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobLanes.class);
  private static final int MAX_QUEUED = 256;
  private static final int REMEMBERED_JOBS = 4_096;

  private final JobRunner runner;
  private final Consumer<FromPeer> planner;
  private final WorkerMetrics metrics;
  private final int slots;
  private final ExecutorService quickLane;
  private final ExecutorService longLane;

  // All of the latest term. Messages go out under the same lock, so that no heartbeat leaves out a
  // job whose end has not been sent.
  private long term;
  private final Set<Long> running = new LinkedHashSet<>();
  private final SequencedSet<Long> given = new LinkedHashSet<>();

  JobLanes(JobRunner runner, int slots, Consumer<FromPeer> planner, WorkerMetrics metrics) {
    this.runner = runner;
    this.slots = slots;
    this.planner = planner;
    this.metrics = metrics;
    this.quickLane = lane("quick-job", slots * Job.QUICK_PER_SLOT);
    this.longLane = lane("long-job", slots);
  }

  private static ExecutorService lane(String name, int threads) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED),
        Threads.named(name));
  }

  /**
   * Returns whether the term is new. Jobs that have started go on: their changes are still valid.
   */
  synchronized boolean enter(long newTerm) {
    if (newTerm <= term) {
      return false;
    }
    term = newTerm;
    running.clear();
    given.clear();
    return true;
  }

  synchronized void accept(ToPeer.Work work) {
    enter(work.term());
    if (work.term() < term || running.contains(work.id()) || !given.add(work.id())) {
      return;
    }
    if (given.size() > REMEMBERED_JOBS) {
      given.removeFirst();
    }
    running.add(work.id());
    try {
      (work.job().quick() ? quickLane : longLane).execute(() -> run(work));
    } catch (RejectedExecutionException _) {
      ended(
          work,
          new FromPeer.JobEnded(work.term(), work.id(), "the worker has no room for it", null));
    }
  }

  synchronized void beat(String address) {
    planner.accept(
        new FromPeer.WorkerBeat(
            address, slots, term, List.copyOf(running), runner.heap.maxSegmentBytes()));
  }

  synchronized int running() {
    return running.size();
  }

  private void run(ToPeer.Work work) {
    if (!isOfThisTerm(work)) {
      return;
    }
    long start = System.nanoTime();
    String failure = "the worker failed; see its log";
    StoredObject lost = null;
    boolean misfit = false;
    String file = null;
    try {
      file = runner.run(work);
      failure = null;
    } catch (LostObjectException e) {
      failure = e.getMessage();
      lost = e.object();
    } catch (IOException | TidemarkException e) {
      failure = Objects.requireNonNullElse(e.getMessage(), e.toString());
      misfit = e instanceof MisfitException;
    } catch (RuntimeException e) {
      LOG.error("Job {} failed", work.id(), e);
    } finally {
      if (failure != null) {
        LOG.info(
            "{} job {} ended without its result: {}",
            work.job().getClass().getSimpleName(),
            work.id(),
            failure);
      }
      metrics.jobEnded(work.job(), failure == null, start);
      ended(work, new FromPeer.JobEnded(work.term(), work.id(), failure, lost, misfit, file));
    }
  }

  private synchronized boolean isOfThisTerm(ToPeer.Work work) {
    return work.term() == term;
  }

  private synchronized void ended(ToPeer.Work work, FromPeer.JobEnded news) {
    if (isOfThisTerm(work)) {
      planner.accept(news);
      running.remove(work.id());
    }
  }

  /** The planner gives out again what a worker leaves, but would hold a failure against the job. */
  @Override
  public void close() {
    enter(Long.MAX_VALUE);
    quickLane.shutdownNow();
    longLane.shutdownNow();
  }
}
