package dev.tidemark.bench.report;

import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the seals of a run spent their time, by the cluster's own traces.
 *
 * @param samples every bulk seal, and a random share of the others
 * @param slowest those that took longest by the generator's clock, and the slowest of each second
 *     in which one stalled, so that one fault of a run hides no other
 */
public record Stages(List<Sample> samples, List<Slow> slowest) {
  public static final Stages NONE = new Stages(List.of(), List.of());

  /** The part of freshness before the request arrives, and the search that ends it. */
  private static final String OUTSIDE = "client";

  private static final int SLOWEST = 3;
  private static final double STALL_MS = 1_000;
  private static final int TAIL_SHARE = 20;

  /** One seal's freshness, and its sum for each stage. */
  public record Sample(String kind, double freshMs, Map<String, Double> stages) {
    public static Sample of(String kind, double freshMs, ChangeTrace trace) {
      var stages = new HashMap<>(Map.of(OUTSIDE, freshMs - trace.totalMs()));
      trace.stages().forEach(span -> stages.merge(span.stage().label(), span.ms(), Double::sum));
      return new Sample(kind, freshMs, stages);
    }
  }

  /**
   * One seal, whole.
   *
   * @param second when it was due
   * @param savedMs until it was acknowledged, with every attempt. The trace is of the last one.
   * @param lastEntry the URL of the entry that was the last to answer with it
   * @param setbacks the attempts at saving it, and the probes, that came to nothing
   */
  public record Slow(
      String kind,
      int second,
      double savedMs,
      double freshMs,
      @Nullable String lastEntry,
      @Nullable List<String> setbacks,
      ChangeTrace trace) {}

  public Stages {
    var kept = new ArrayList<Slow>();
    for (Slow slow :
        slowest.stream().sorted(Comparator.comparingDouble(Slow::freshMs).reversed()).toList()) {
      if (isSlow(kept, slow.second(), slow.freshMs())) {
        kept.add(slow);
      }
    }
    slowest = List.copyOf(kept);
  }

  /** Whether a seal that was due in that second, and took this long, would be kept. */
  public boolean isSlow(int second, double freshMs) {
    return isSlow(slowest, second, freshMs);
  }

  private static boolean isSlow(List<Slow> kept, int second, double freshMs) {
    return kept.size() < SLOWEST
        || freshMs > kept.get(SLOWEST - 1).freshMs()
        || (freshMs > STALL_MS
            && kept.stream().noneMatch(it -> it.second() == second && it.freshMs() >= freshMs));
  }

  public Stages plus(Stages other) {
    return new Stages(Merge.lists(samples, other.samples), Merge.lists(slowest, other.slowest));
  }

  /** Each kind's mean by stage, of its quicker half, of all and of its slowest twentieth. */
  String text() {
    if (samples.isEmpty()) {
      return "";
    }
    List<String> names =
        Stream.concat(Stream.of(OUTSIDE), Arrays.stream(Stage.values()).map(Stage::label)).toList();
    var text = new StringBuilder(row("mean ms", "traced", "fresh", names.stream()));
    samples.stream()
        .sorted(Comparator.comparingDouble(Sample::freshMs))
        .collect(Collectors.groupingBy(Sample::kind, TreeMap::new, Collectors.toList()))
        .forEach(
            (kind, all) -> {
              int count = all.size();
              text.append(means(kind, all, names))
                  .append(means("  best 50%", all.subList(0, Math.ceilDiv(count, 2)), names))
                  .append(
                      means(
                          "  worst 5%",
                          all.subList(count - Math.ceilDiv(count, TAIL_SHARE), count), names));
            });
    for (Slow slow : slowest.stream().limit(SLOWEST).toList()) {
      text.append(
          "slowest: %s change %d of %s in second %d, %s ms, saved after %s: %s%n"
              .formatted(
                  slow.kind(),
                  slow.trace().change(),
                  slow.trace().collection(),
                  slow.second(),
                  Summary.millis(slow.freshMs()),
                  Summary.millis(slow.savedMs()),
                  slow.trace().stages().stream()
                      .map(
                          span ->
                              span.stage().label()
                                  + " "
                                  + span.process()
                                  + " "
                                  + Summary.millis(span.ms()))
                      .collect(Collectors.joining(", "))));
      Objects.requireNonNullElse(slow.setbacks(), List.<String>of())
          .forEach(setback -> text.append("  ").append(setback).append('\n'));
    }
    return text.toString();
  }

  private static String means(String title, List<Sample> of, List<String> names) {
    return row(
        title,
        of.size(),
        mean(of, Sample::freshMs),
        names.stream().map(name -> mean(of, sample -> sample.stages().getOrDefault(name, 0.0))));
  }

  private static String mean(List<Sample> of, ToDoubleFunction<Sample> value) {
    return Summary.millis(of.stream().mapToDouble(value).average().orElseThrow());
  }

  private static String row(String title, Object count, String fresh, Stream<String> stages) {
    return "%-10s %6s %7s%s%n"
        .formatted(
            title, count, fresh, stages.map(" %7s"::formatted).collect(Collectors.joining()));
  }
}
