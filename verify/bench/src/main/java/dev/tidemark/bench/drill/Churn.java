package dev.tidemark.bench.drill;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.FreeTimer;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Subject;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/**
 * A seal of every shard whose load takes {@code loadSeconds}, on links slowed to make it so. Newer
 * state keeps arriving: the workload's own seals, and a wide one every {@code newerSeconds}.
 */
record Churn(int loadSeconds, int newerSeconds) implements Drill {
  private static final int NEWER_ROWS = 200;

  /** The link is sized from the rows that the load replaces, so its time is only about right. */
  private static final double LEAST_SHARE = 0.8;

  @Override
  public void perform(Run run) {
    Subject subject = run.subjects().getFirst();
    Steps.slowSeals(run, Steps.nodes(run), Steps.linkFor(run, subject, loadSeconds));
    long start = System.nanoTime();
    // It leaves a few rows for the seals that are sent before it is acknowledged.
    CompletableFuture<Boolean> load =
        Steps.inBackground(
            () -> Steps.rewrite(run, subject, subject.dataset().rows() - NEWER_ROWS));
    var newer = new ArrayList<CompletableFuture<Boolean>>();
    double took =
        Steps.time(
            run,
            "the slow load is served",
            start,
            Steps.CONVERGE,
            () -> {
              if (Clock.secondsSince(start) >= (newer.size() + 1.0) * newerSeconds) {
                newer.add(Steps.inBackground(() -> Steps.rewrite(run, subject, NEWER_ROWS)));
              }
              return load.isDone();
            });
    run.tally()
        .require(
            "the load was as slow as it was meant to be",
            took >= LEAST_SHARE * loadSeconds,
            "%.1f s of %d".formatted(took, loadSeconds));
    long saved = Steps.status(run, subject).saved();
    Steps.time(
        run,
        "all that arrived meanwhile is served",
        start,
        Steps.CONVERGE,
        () -> Steps.status(run, subject).current().through() >= saved);
    long version = Steps.status(run, subject).current().version();
    Steps.time(
        run,
        "older versions are freed",
        System.nanoTime(),
        Steps.FREE,
        () -> FreeTimer.hasFreedBefore(version, Steps.status(run, subject)));
    Steps.slowStore(run, Steps.nodes(run), "");
    newer.forEach(CompletableFuture::join);
    Steps.requireAllAnswered(run);
  }
}
