package dev.tidemark.sim;

import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs random seeds of the simulator. */
public final class Seeds {
  /** What a seed stands for. */
  public enum Kind {
    /**
     * {@link #WITHOUT_TAILS} if it ends in 49, 74 or 99 or is a multiple of 5, {@link
     * #PACKED_TAILS} if it ends in 24, and otherwise {@link #TAILS}.
     */
    USUAL,
    /**
     * {@link #LOADED} if it ends in 49 or 99, {@link #PACKED} in 74, and otherwise {@link #FAULTS}.
     */
    WITHOUT_TAILS,
    /** A {@link RandomRun}. */
    FAULTS,
    /** A {@link LoadedRun}. */
    LOADED,
    /** A {@link RandomRun} with {@link Steering}. */
    DRAFTS,
    /** {@link #DRAFTS} whose writers also send patches and revisions. */
    PATCHES,
    /** A {@link RandomRun} whose small writes go to tails, with or without drafts and patches. */
    TAILS,
    /** {@link #TAILS} with on-demand collections, of several times the memory. */
    SLEEPERS,
    /** A {@link PackedRun}. */
    PACKED,

    /** A {@link PackedRun} whose small writes go to tails. */
    PACKED_TAILS,

    /** A {@link CallsRun} whose writes all go to workers. */
    CALLS,
    /** A {@link CallsRun} whose small writes go to tails. */
    TAIL_CALLS
  }

  /** A loaded seed costs about as much as fifty of the others. */
  private static final int LOADED_EVERY = 50;

  private Seeds() {}

  /**
   * How one seed went.
   *
   * @param fingerprint a hash of the whole run, which a replay must reproduce
   * @param failure a {@link Violation}, or whatever the product threw
   */
  public record Outcome(
      long seed,
      long simulatedMs,
      long events,
      long fingerprint,
      String summary,
      @Nullable Throwable failure) {}

  /** What a seed is, if {@code kind} mixes others. */
  static Kind resolve(long seed, Kind kind) {
    if (kind != Kind.USUAL && kind != Kind.WITHOUT_TAILS) {
      return kind;
    } else if (seed % LOADED_EVERY == LOADED_EVERY - 1) {
      return Kind.LOADED;
    } else if (seed % 100 == 74) {
      return Kind.PACKED;
    } else if (kind == Kind.WITHOUT_TAILS || seed % 5 == 0) {
      return Kind.FAULTS;
    }
    return seed % 100 == 24 ? Kind.PACKED_TAILS : Kind.TAILS;
  }

  /**
   * Runs one seed. {@code tracer}, if there is one, is given a line for everything that happens.
   */
  public static Outcome run(long seed, Kind wanted, @Nullable Consumer<String> tracer) {
    Kind kind = resolve(seed, wanted);
    if (kind == Kind.CALLS || kind == Kind.TAIL_CALLS) {
      var run = new CallsRun(seed, kind == Kind.TAIL_CALLS);
      return run(seed, run.sim, run::run, tracer);
    }
    if (kind == Kind.LOADED) {
      var run = new LoadedRun(seed);
      return run(seed, run.sim, run::run, tracer);
    }
    if (kind == Kind.PACKED || kind == Kind.PACKED_TAILS) {
      var run = new PackedRun(seed);
      run.sim.client.appends = kind == Kind.PACKED_TAILS;
      return run(seed, run.sim, run::run, tracer);
    }
    var run = new RandomRun(seed);
    run.steers = kind == Kind.DRAFTS || kind == Kind.PATCHES;
    run.patches = kind == Kind.PATCHES;
    run.sleeps = kind == Kind.SLEEPERS;
    run.tails = kind == Kind.TAILS || run.sleeps;
    return run(seed, run.sim, run::run, tracer);
  }

  private static Outcome run(
      long seed, Simulation sim, Runnable run, @Nullable Consumer<String> tracer) {
    sim.tracer = tracer;
    Throwable failure = null;
    try {
      run.run();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    Clock clock = sim.clock;
    var outcome =
        new Outcome(
            seed,
            clock.nowMs(),
            clock.events(),
            clock.fingerprint(),
            sim.tally.toString(),
            failure);
    if (tracer != null
        && failure instanceof Violation violation
        && Set.of(Violation.Kind.DEADLINE, Violation.Kind.LOCKED_OUT).contains(violation.kind())) {
      sim.tracer = null;
      sim.explain().forEach(tracer);
    }
    return outcome;
  }

  /**
   * Runs {@code count} seeds from {@code first}, and gives their outcomes one at a time, in any
   * order.
   */
  public static void run(long first, long count, Kind kind, int threads, Consumer<Outcome> each) {
    var next = new AtomicLong(first);
    try (var pool = Executors.newFixedThreadPool(threads)) {
      var runs = new ArrayList<CompletableFuture<Void>>();
      for (int i = 0; i < threads; i++) {
        Runnable work =
            () -> {
              for (long seed = next.getAndIncrement();
                  seed - first < count;
                  seed = next.getAndIncrement()) {
                Outcome outcome = run(seed, kind, null);
                synchronized (next) {
                  each.accept(outcome);
                }
              }
            };
        runs.add(CompletableFuture.runAsync(work, pool));
      }
      runs.forEach(CompletableFuture::join);
    }
  }
}
