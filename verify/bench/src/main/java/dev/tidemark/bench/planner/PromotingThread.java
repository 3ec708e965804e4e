package dev.tidemark.bench.planner;

import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.TidemarkException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Runs a planner as a coordinator does, a burst of events to a turn, and times every turn. */
final class PromotingThread implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final int BURST = 1_024;

  /** What was measured since the last reading. The histograms are in nanoseconds. */
  record Reading(Histogram turns, Histogram turnsCpu, Histogram sealWaits, long cpuNanos) {}

  private record Event(Consumer<Planner> action, boolean seal, long atNanos) {}

  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final Recorder turns = new Recorder(3);
  private final Recorder turnsCpu = new Recorder(3);
  private final Recorder sealWaits = new Recorder(3);
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Thread thread;
  private long cpuNanosRead;

  PromotingThread(Supplier<Planner> planner) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("planner")
            .uncaughtExceptionHandler((_, error) -> failure.completeExceptionally(error))
            .unstarted(() -> run(planner.get()));
  }

  static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  void start() {
    thread.start();
  }

  void tell(Consumer<Planner> action) {
    events.add(new Event(action, false, 0));
  }

  <R> CompletableFuture<R> call(Call<R> call) {
    var answer = new CompletableFuture<R>();
    var responder =
        new Responder<R>() {
          @Override
          public void reply(R value) {
            answer.complete(value);
          }

          @Override
          public void refuse(TidemarkException refusal) {
            answer.completeExceptionally(refusal);
          }
        };
    boolean seal = call instanceof Call.Submit submit && submit.change() instanceof Change.Seal;
    events.add(new Event(planner -> planner.call(call, responder), seal, System.nanoTime()));
    return answer;
  }

  private void run(Planner planner) {
    try {
      for (boolean more = false; ; ) {
        var burst = new ArrayList<Event>();
        Optional.ofNullable(events.poll(more ? 0 : Timing.TICK_MS, TimeUnit.MILLISECONDS))
            .ifPresent(burst::add);
        events.drainTo(burst, BURST);
        more = turn(planner, burst);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean turn(Planner planner, List<Event> burst) {
    long startCpu = THREADS.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    for (Event event : burst) {
      if (event.seal()) {
        sealWaits.recordValue(start - event.atNanos());
      }
      event.action().accept(planner);
    }
    boolean more = planner.advance(nowMs(), !events.isEmpty());
    // A turn that finds no event and no chore would only flatter the percentiles.
    if (more || !burst.isEmpty()) {
      turns.recordValue(System.nanoTime() - start);
      turnsCpu.recordValue(THREADS.getCurrentThreadCpuTime() - startCpu);
    }
    return more;
  }

  /** Waits for the turn that is running, so that a freeze at the end is counted too. */
  Reading read() {
    var ended = new CompletableFuture<Void>();
    tell(_ -> ended.complete(null));
    CompletableFuture.anyOf(ended, failure).join();
    long before = cpuNanosRead;
    cpuNanosRead = THREADS.getThreadCpuTime(thread.threadId());
    return new Reading(
        turns.getIntervalHistogram(),
        turnsCpu.getIntervalHistogram(),
        sealWaits.getIntervalHistogram(),
        cpuNanosRead - before);
  }

  /** Throws what the planner has thrown, if anything. */
  void requireAlive() {
    failure.getNow(null);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
