package dev.tidemark.bench.tenants;

import dev.tidemark.bench.run.Clock;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/**
 * Calls that arrive at random at their rates, whatever became of the earlier ones, until closed.
 */
final class Offered implements AutoCloseable {

  /** Chooses an arrival's call, which is then made on a thread of its own. */
  interface Source {
    Runnable next(long due, RandomGenerator random);
  }

  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService sources = Executors.newCachedThreadPool();
  private final SplittableRandom seeds;
  private volatile boolean closed;

  Offered(SplittableRandom seeds) {
    this.seeds = seeds;
  }

  void add(double perSecond, Source source) {
    RandomGenerator random = seeds.split();
    sources.execute(
        () -> {
          for (long due = System.nanoTime(); !closed; Clock.sleepUntil(due)) {
            calls.execute(source.next(due, random));
            due += (long) (random.nextExponential() * 1e9 / perSecond);
          }
        });
  }

  /** Returns once the last call has ended. */
  @Override
  public void close() {
    closed = true;
    sources.close();
    calls.close();
  }
}
