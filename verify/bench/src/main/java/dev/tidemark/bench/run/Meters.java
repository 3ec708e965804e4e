package dev.tidemark.bench.run;

import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Stopwatch;
import java.util.function.Consumer;

/** Where a run's traffic records what it sees. {@link Report} says what each time means. */
public record Meters(
    Stopwatch searches,
    Stopwatch freshness,
    Stopwatch staleness,
    Stopwatch saves,
    Stopwatch freeing,
    Stopwatch lateness,
    Auditor auditor,
    Tally tally) {

  public static Meters of(Schedule schedule, Consumer<String> progress) {
    long origin = schedule.origin();
    return new Meters(
        new Stopwatch(origin),
        new Stopwatch(origin),
        new Stopwatch(origin),
        new Stopwatch(origin),
        new Stopwatch(origin),
        new Stopwatch(origin),
        new Auditor(2),
        new Tally(progress, schedule::endNow));
  }
}
