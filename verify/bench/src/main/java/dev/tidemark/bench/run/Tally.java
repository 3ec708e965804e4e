package dev.tidemark.bench.run;

import dev.tidemark.bench.report.Guard;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** A run's counts, figures and findings, as they come in from any thread. */
public final class Tally {
  private static final Duration SHOW_EVERY = Duration.ofSeconds(5);

  private final Map<String, Long> shownIn = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final Map<String, Guard> findings = new LinkedHashMap<>();
  private final Consumer<String> progress;
  private final Runnable onCrash;
  private volatile boolean crashed;

  /** {@code onCrash} is run if the benchmark itself fails. */
  public Tally(Consumer<String> progress, Runnable onCrash) {
    this.progress = progress;
    this.onCrash = onCrash;
  }

  /** The same task, whose failure fails the run in place of being thrown. */
  public Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        require("the benchmark itself runs", false, e + " at " + List.of(e.getStackTrace()));
        crashed = true;
        onCrash.run();
      }
    };
  }

  public boolean hasCrashed() {
    return crashed;
  }

  public void count(String name) {
    count(name, 1);
  }

  public void count(String name, long times) {
    counts.computeIfAbsent(name, _ -> new LongAdder()).add(times);
  }

  /** Counts a failed call by its code, and shows one of each in every few seconds. */
  public void failed(String call, TidemarkException failure) {
    String name = call + " failed: " + failure.code().code();
    Long turn = System.nanoTime() / SHOW_EVERY.toNanos();
    if (!turn.equals(shownIn.put(name, turn))) {
      progress.accept(name + ": " + failure.getMessage());
    }
    count(name);
  }

  public synchronized void figure(String name, double value) {
    figures.put(name, value);
  }

  /** Records a guard. Once it has failed, it stays so. */
  public synchronized void require(String name, boolean passed, String seen) {
    findings.merge(name, new Guard(name, passed, seen), (old, now) -> old.passed() ? now : old);
  }

  public Map<String, Long> counts() {
    var sums = new TreeMap<String, Long>();
    counts.forEach((name, count) -> sums.put(name, count.sum()));
    return sums;
  }

  public synchronized Map<String, Double> figures() {
    return new LinkedHashMap<>(figures);
  }

  public synchronized List<Guard> findings() {
    return List.copyOf(findings.values());
  }
}
