package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.report.Report;
import dev.tidemark.local.Ports;
import dev.tidemark.local.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code up} and {@code bench} on two machines, which are both this one. */
class TopologyTest {
  private static final String TWO_MACHINES =
      """
      {"memory_bytes": 67108864, "jvm_flags": {"coordinator": ["-XX:TieredStopAtLevel=1"]},
       "machines": [
        {"names": ["a"], "host": "127.0.0.1", "port": %d, "coordinators": 3, "nodes": 1,
         "generators": 1, "keeps_store": true},
        {"names": ["b"], "host": "127.0.0.1", "port": %d, "workers": 1, "nodes": 1,
         "generators": 1}]}
      """;

  private static final List<String> TINY = List.of("tiny", "--set=rebuilds.at_once=0");
  private static final List<String> PRICES = List.of("prices", "--writes=20", "--searches=20");

  private final Path dir = Clusters.emptyDir("topology");
  private final Path file = dir.resolve("topology.json");
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() throws InterruptedException {
    started.forEach(Process::destroy);
    for (Process process : started) {
      process.waitFor();
    }
  }

  @Test
  void theFirstGeneratorReportsForAllMachines() throws IOException {
    int port = freePorts(16);
    write(TWO_MACHINES.formatted(port, port + 10));
    for (String machine : List.of("a", "b")) {
      started.add(Cli.process(dir.resolve(machine + ".log"), on(machine, "up")).start());
    }

    // The second machine goes straight on to a run of its own, while the first may still merge.
    var other =
        CompletableFuture.supplyAsync(
            () -> List.of(bench("b", TINY), bench("b", TINY, "--load-only")));
    assertThat(bench("a", TINY).out()).contains("parts [1/2, 2/2]");
    assertThat(bench("a", TINY, "--load-only").err()).contains("loaded 0 of 0 rows");
    assertThat(other.join()).allSatisfy(run -> assertThat(run.exitCode()).isZero());

    Report report = Report.read(dir.resolve("report.json"));
    assertThat(report.audit().checked()).isPositive();
    assertThat(report.audit().wrongAnswers()).isZero();
    assertThat(report.count(Report.BATCHES_SERVED)).isEqualTo(report.count(Report.BATCHES_OFFERED));
    assertThat(report.resources().peakOfRole("node", sample -> sample.processes())).isEqualTo(2);
    assertThat(dir.resolve("a/store")).isNotEmptyDirectory();

    var second = CompletableFuture.supplyAsync(() -> bench("b", PRICES));
    assertThat(bench("a", PRICES).out()).contains("parts [1/2, 2/2]", "== prices", " 0 wrong");
    assertThat(second.join().exitCode()).isZero();
    report = Report.read(dir.resolve("report.json"));
    assertThat(report.count(Report.BATCHES_SERVED))
        .isEqualTo(report.count(Report.BATCHES_OFFERED))
        .isPositive();
    assertThat(report.count(Report.STORE_WRITES)).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"nodes\"           | \"node\"            | node",
        "\"coordinators\": 3 | \"coordinators\": 2 | 3 or 5 coordinators",
        "7410                | 7409                | b needs the ports 7409 to 7414",
        "[\"b\"]             | [\"a\"]             | two machines are called a",
        "[\"a\"]             | [\"c\"]             | no machine a",
        "127.0.0.1           | elsewhere.invalid   | needs \"insecure\": true",
        "_store\": true      | _store\": false     | name a store",
        "67108864            | 0                   | memory_bytes",
      })
  void aMistakeIsNamedAndStartsNothing(String right, String wrong, String complaint)
      throws IOException {
    write(TWO_MACHINES.formatted(7400, 7410).replace(right, wrong));

    assertThat(Cli.OFFLINE.fails(on("a", "up"))).contains(complaint);
    assertThat(dir.resolve("a")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"tidewell, 300", "tenth, 30", "tiny, 1000"})
  void theExamplesHaveTheirWorkloadsNodes(String name, int nodes) {
    Topology example = Topology.read(Path.of("../../examples/topologies", name + ".json"));
    assertThat(example.total(Topology.Machine::nodes)).isEqualTo(nodes);
  }

  private Cli.Result bench(String machine, List<String> workload, String... more) {
    return new Cli(Stream.concat(workload.stream(), Stream.of(more)).toList())
        .run(
            on(
                machine,
                "bench",
                "--set=data.collections=4",
                "--warmup=0",
                "--seconds=2",
                "--out=" + dir.resolve("report.json")));
  }

  private Object[] on(String machine, String... command) {
    return Stream.concat(
            Stream.of(command),
            Stream.of(
                "--topology=" + file, "--machine=" + machine, "--dir=" + dir.resolve(machine)))
        .toArray();
  }

  private void write(String topology) throws IOException {
    Files.createDirectories(dir);
    Files.writeString(file, topology);
  }

  /** The first of so many free ports in a row. */
  private static int freePorts(int count) {
    int first = Ports.next(Set.of());
    for (int last = first; last - first + 1 < count; ) {
      int next = Ports.next(Set.of());
      first = next == last + 1 ? first : next;
      last = next;
    }
    return first;
  }
}
