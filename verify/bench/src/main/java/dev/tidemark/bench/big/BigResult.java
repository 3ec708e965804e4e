package dev.tidemark.bench.big;

import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.report.Summary;
import dev.tidemark.model.status.ChangeTrace;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * What one trial measured.
 *
 * @param searches by the step during which they were due
 * @param freshness of the small writes, likewise
 */
public record BigResult(
    String trial,
    Map<String, Double> figures,
    Map<String, Distribution> searches,
    Map<String, Distribution> freshness,
    Map<String, ChangeTrace> slowestWrites,
    List<Guard> guards) {

  public boolean passed() {
    return guards.stream().allMatch(Guard::passed);
  }

  public String text() {
    var lines = new StringJoiner("\n  ").add(trial);
    figures.forEach((name, value) -> lines.add("%s: %.2f".formatted(name, value)));
    searches.forEach((step, times) -> lines.add(line("searches", step, times)));
    freshness.forEach((step, times) -> lines.add(line("freshness", step, times)));
    slowestWrites.forEach(
        (step, trace) -> lines.add("the slowest write during " + step + ": " + longStages(trace)));
    for (Guard guard : guards) {
      lines.add(
          "%s %s: %s".formatted(guard.passed() ? "ok" : "FAILED", guard.name(), guard.seen()));
    }
    return lines.toString();
  }

  private static String longStages(ChangeTrace trace) {
    return trace.stages().stream()
        .filter(span -> span.ms() >= trace.totalMs() / 10)
        .map(span -> "%s at %s %.0f ms".formatted(span.stage(), span.process(), span.ms()))
        .collect(Collectors.joining(", "));
  }

  private static String line(String what, String step, Distribution times) {
    return "%s during %s: p50 %s, p99 %s, max %s ms, of %d"
        .formatted(
            what,
            step,
            Summary.millis(times.p50Ms()),
            Summary.millis(times.p99Ms()),
            Summary.millis(times.maxMs()),
            times.count());
  }
}
