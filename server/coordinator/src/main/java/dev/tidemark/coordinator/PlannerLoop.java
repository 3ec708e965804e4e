package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.wire.Cadence;
import dev.tidemark.wire.Urgency;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planner's one thread. While this member leads the log it keeps a {@link PlannerTerm} going,
 * and starts a new one from the committed catalog whenever the last one ends.
 */
final class PlannerLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerLoop.class);

  /** A follower has nothing to do until an election wakes it. */
  private static final long IDLE_MS = 1_000;

  /**
   * A turn costs a log entry, and a command and a report for each node, however few writes it has.
   * Turns are kept apart once there are so many a second: see {@link Cadence}.
   */
  private static final long APPENDS_PER_MS_OF_GAP = 1_500;

  private static final long LONGEST_GAP_MS = 4;

  /** The rest of the process, as the planner's thread and its {@link OutputSender} see it. */
  interface Surroundings {
    /** The Raft term in which this member leads, or 0. */
    long leadingTerm();

    CatalogImage committed();

    /** How long this member has known of the present upload epoch. */
    long epochAgeMs();

    /** A call that each planner takes before any other. Its answer is not used. */
    default Optional<Call<?>> opening() {
      return Optional.empty();
    }

    /** Says whether the catalog accepted the batch. */
    CompletableFuture<Boolean> append(RecordBatch batch);

    /** Says whether a majority still follows this member in the term. */
    CompletableFuture<Boolean> confirm(long raftTerm);

    /** See {@link dev.tidemark.core.planner.Planner.Io#keepsFloors}. */
    default void keepsFloors(long raftTerm, Floors floors) {}

    /** How many backups the committed catalog has been filled from since this process started. */
    long restores();

    default KeptStates keptStates() {
      return KeptStates.NONE;
    }

    Set<String> peers();

    void send(String peer, ToPeer message);

    long nowMs();
  }

  private final Inbox inbox;
  private final PlannerSettings settings;
  private final Surroundings around;
  private final Advisers advisers;
  private final OutputSender courier;
  private final Thread thread;
  private final Cadence cadence =
      new Cadence(APPENDS_PER_MS_OF_GAP, LONGEST_GAP_MS, System.nanoTime());
  private @Nullable PlannerTerm running;
  private long restUntilMs;
  private final AtomicLong starts = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();
  private volatile boolean closed;

  /** {@code died} is told of an error that no new planner would cure, such as a full heap. */
  PlannerLoop(
      Inbox inbox, PlannerSettings settings, Surroundings around, Consumer<Throwable> died) {
    this.inbox = inbox;
    this.settings = settings;
    this.around = around;
    advisers = new Advisers(inbox::wake);
    courier = new OutputSender(died);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("planner")
            .uncaughtExceptionHandler((_, error) -> died.accept(error))
            .start(this::run);
  }

  /** How many planners this process has started. */
  long starts() {
    return starts.get();
  }

  /** How many of them threw. */
  long failures() {
    return failures.get();
  }

  private void run() {
    Urgency.claim();
    try {
      for (boolean more = false; !closed; ) {
        long restMs =
            running != null
                ? running.restMs()
                : around.leadingTerm() > 0 ? Timing.TICK_MS : IDLE_MS;
        List<Inbox.Event> burst = inbox.takeBurst(more ? 0 : restMs);
        long beganAt = System.nanoTime();
        more = turn(burst);
        courier.dispatch(!more && inbox.size() == 0);
        long gap = cadence.gapAfter(burst.stream().filter(Inbox::isAppend).count(), beganAt);
        if (!more && !inbox.hasFullBurst()) {
          LockSupport.parkNanos(beganAt + gap - System.nanoTime());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      endTerm();
      advisers.close();
      courier.close();
    }
  }

  /** Says whether another is due at once. */
  private boolean turn(List<Inbox.Event> burst) {
    boolean more = false;
    int taken = 0;
    try {
      PlannerTerm planner = currentTerm();
      if (planner != null) {
        // What the log has just released does not wait for this turn.
        courier.dispatch(burst.isEmpty());
        while (taken < burst.size()) {
          planner.handle(burst.get(taken++));
        }
        more = planner.advance(around.nowMs(), inbox.size() > 0);
      }
    } catch (RuntimeException | AssertionError e) {
      LOG.error("The planner failed, and starts again from the committed catalog", e);
      failures.incrementAndGet();
      endTerm();
    }
    for (Inbox.Event event : burst.subList(taken, burst.size())) {
      if (event instanceof Inbox.Request<?> called) {
        PlannerTerm.refuseAsNotLeader(called);
      }
    }
    return more;
  }

  private @Nullable PlannerTerm currentTerm() {
    long term = around.leadingTerm();
    if (running != null && (running.raftTerm() != term || !running.settle())) {
      LOG.info("The planner of Raft term {} stops", running.raftTerm());
      endTerm();
    }
    if (running == null && term > 0 && around.nowMs() >= restUntilMs) {
      // A planner that fails at once is not started again at once.
      restUntilMs = around.nowMs() + Timing.TICK_MS;
      starts.incrementAndGet();
      LOG.info("The planner starts in Raft term {}", term);
      running = new PlannerTerm(term, settings, around, advisers, courier, inbox::wake);
    }
    return running;
  }

  private void endTerm() {
    if (running != null) {
      running.end();
      running = null;
    }
  }

  @Override
  public void close() {
    closed = true;
    inbox.wake();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
