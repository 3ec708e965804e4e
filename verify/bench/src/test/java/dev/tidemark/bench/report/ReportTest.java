package dev.tidemark.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidemark.api.Json;
import dev.tidemark.bench.check.Audit;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.model.status.ChangeTrace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final Workload WORKLOAD = Workloads.of("text", null, Map.of());

  @Test
  void anUnansweredSearchIsInfinitelySlowAndFailsTheGuards() {
    Report report = part(1, 90, 10);
    assertThat(report.searches().all().p99Ms()).isInfinite();
    assertThat(report.searches().worstCollection()).isEqualTo("unlucky-1");
    assertThat(report.passed()).isFalse();
    assertThat(Summary.of(report)).contains("never", "FAILED: 99.99% of searches answered");
  }

  @Test
  void partsMergeThroughTheirJson(@TempDir Path dir) throws IOException {
    Report first = Report.read(Files.write(dir.resolve("1"), Json.write(part(1, 1_000, 0))));
    Report second = Report.read(Files.write(dir.resolve("2"), Json.write(part(2, 500, 5))));
    Report both = first.plus(second);
    assertThat(both.searches().all().count()).isEqualTo(1_505);
    assertThat(both.searches().all().p99Ms()).isFinite();
    assertThat(both.searches().all().maxMs()).isInfinite();
    assertThat(both.searches().worstCollection()).isEqualTo("unlucky-2");
    assertThat(both.searches().between(0, 1).count()).isEqualTo(1_505);
    assertThat(both.searchesPerCpuSecond()).isEqualTo(1_500 / 4.0);
    assertThat(Summary.of(both)).contains("most entries: 20 of c2 in second 7, 10 of c1");
    assertThatIllegalArgumentException().isThrownBy(() -> both.plus(first));
  }

  @Test
  void aLongStallHidesNoShorterOne() {
    var trace = new ChangeTrace("shop", 1, true, 9, 0, 0, List.of());
    BiFunction<Integer, Double, Stages> seal =
        (second, ms) ->
            new Stages(
                List.of(), List.of(new Stages.Slow("few", second, ms, ms, "", List.of(), trace)));
    Stages all =
        IntStream.range(0, 9)
            .mapToObj(i -> seal.apply(5, 9_000.0 + i))
            .reduce(seal.apply(60, 1_500.0), Stages::plus)
            .plus(seal.apply(60, 2_000.0))
            .plus(seal.apply(70, 900.0));
    assertThat(all.slowest())
        .extracting(Stages.Slow::freshMs)
        .containsExactly(9_008.0, 9_007.0, 9_006.0, 2_000.0);
  }

  @Test
  void pointsSurviveTheirTableAndAreDrawn() {
    String table = Point.table(List.of(Point.of("A & B, one shard", part(1, 90, 10))));
    List<Point> points = Point.parse((table + "\n" + table).lines().toList());
    assertThat(points).hasSize(2);
    assertThat(points.getFirst().get(Point.Figure.ANSWERED)).isEqualTo(90);
    assertThat(Plot.svg(Point.Figure.OFFERED, List.of(Point.Figure.SEARCH_P99), points))
        .contains("A &amp; B, one shard", "<circle");
  }

  @Test
  void severalFiguresAreDrawnAgainstClusterSize() {
    List<Point> points =
        Point.parse(List.of("24,3200,3500,1,7,160,300,a", "300,40000,43000,3,29,400,550,a"));
    var figures = List.of(Point.Figure.ANSWERED, Point.Figure.FRESHNESS_P99);
    assertThat(Plot.svg(Point.Figure.NODES, figures, points))
        .contains("searches answered a second", "freshness p99, ms", ">20<", ">500<", ">50k<")
        .doesNotContain(">10<");
  }

  private static Report part(int index, int answered, int unanswered) {
    long due = System.nanoTime();
    var searches = new Stopwatch(due);
    searches.finished("warm-up", "text", due - 1);
    IntStream.range(0, answered).forEach(_ -> searches.finished("lucky-" + index, "text", due));
    IntStream.range(0, unanswered)
        .forEach(_ -> searches.neverFinished("unlucky-" + index, "text", due));
    var used = new ProcessSample(1, 2, 0, 0, 0, 0, 0, 0);
    var resources =
        new Resources(
            new TreeMap<>(Map.of(0, Map.of("node", used, Resources.GENERATOR, used))),
            new TreeMap<>(),
            new TreeMap<>());
    Timings none = new Stopwatch(0).timings();
    return new Report(
        Report.FORMAT,
        1,
        WORKLOAD,
        List.of(new Part(index, 2)),
        1,
        true,
        searches.timings(),
        none,
        none,
        none,
        none,
        none,
        Audit.NONE,
        resources,
        Map.of(),
        Map.of(),
        List.of(),
        Stages.NONE,
        new Hotspots(Map.of("c" + index, new TreeMap<>(Map.of(0, 2, 7, 10 * index))), Map.of()));
  }
}
