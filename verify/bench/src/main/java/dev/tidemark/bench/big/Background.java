package dev.tidemark.bench.big;

import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.report.Timings;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.client.Admin;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ChangeTrace;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Small writes and searches at fixed rates, timed from when they were due, by the trial's step. */
final class Background implements AutoCloseable {
  private static final int SEARCHES_PER_SECOND = 20;
  private static final double TRACED_SECONDS = 0.1;

  private final BigCollection collection;
  private final Sums sums;
  private final Admin admin;
  private final Map<String, ChangeTrace> slowest = new ConcurrentSkipListMap<>();
  private final Stopwatch searches = new Stopwatch(System.nanoTime());
  private final Stopwatch freshness = new Stopwatch(System.nanoTime());
  private final ExecutorService loops = Executors.newCachedThreadPool();
  private volatile String step = "start";
  private volatile String lastFailure = "";
  private volatile boolean stopped;

  Background(BigCluster cluster, BigCollection collection, Sums sums) {
    this.collection = collection;
    this.sums = sums;
    admin = cluster.admin();
    long seed = cluster.plan().seed();
    int writes = collection.smallWritesPerSecond();
    loops.execute(() -> offer(SEARCHES_PER_SECOND, () -> false, seed, searches, this::search));
    loops.execute(() -> offer(writes, cluster::isSettling, ~seed, freshness, this::write));
  }

  void begin(String name) {
    step = name;
  }

  /** Returns once a search has been answered with that change. */
  void awaitServed(long change) {
    if (!Clock.await(BigPlan.PATIENCE, Duration.ofMillis(10), () -> isServed(change))) {
      throw new IllegalStateException("change " + change + " was never served");
    }
  }

  private boolean isServed(long change) {
    Sums.Answer answer = collection.search((int) (change % Sums.COUNT), change);
    sums.answered(answer.through() >= change ? answer : answer.spoiled());
    return true;
  }

  private void search(RandomGenerator random) {
    sums.answered(collection.search(random.nextInt(Sums.COUNT), 0));
  }

  private void write(RandomGenerator random) {
    String during = step;
    long start = System.nanoTime();
    long change = collection.writeSmall(random);
    awaitServed(change);
    if (Clock.secondsSince(start) > TRACED_SECONDS) {
      Thread.startVirtualThread(() -> trace(during, change));
    }
  }

  private void trace(String during, long change) {
    try {
      slowest.merge(
          during,
          admin.trace(BigCollection.NAME, change),
          BinaryOperator.minBy(ChangeTrace.SLOWEST_FIRST));
    } catch (TidemarkException _) {
      // The leader keeps only some traces, and an election loses them.
    }
  }

  /** By step, the trace of its slowest small write, if that missed the target. */
  Map<String, ChangeTrace> slowestWrites() {
    return slowest;
  }

  private void offer(
      int perSecond,
      BooleanSupplier paused,
      long seed,
      Stopwatch times,
      Consumer<RandomGenerator> call) {
    var seeds = new SplittableRandom(seed);
    try (var calls = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long next = System.nanoTime(); !stopped; next += 1_000_000_000 / perSecond) {
        Clock.sleepUntil(next);
        if (paused.getAsBoolean()) {
          continue;
        }
        long due = next;
        String during = step;
        RandomGenerator random = seeds.split();
        calls.execute(
            () -> {
              try {
                call.accept(random);
                times.finished("", during, due);
              } catch (RuntimeException e) {
                lastFailure = e.toString();
                times.neverFinished("", during, due);
              }
            });
      }
    }
  }

  Timings searches() {
    return searches.timings();
  }

  Timings freshness() {
    return freshness.timings();
  }

  String lastFailure() {
    return lastFailure;
  }

  /** Offers no more, and waits for the calls that are under way. */
  void finish() {
    close();
    loops.close();
  }

  /** Offers no more. */
  @Override
  public void close() {
    stopped = true;
    loops.shutdown();
  }
}
