package dev.tidemark.bench.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Times an engine in its own process beside the built-in one, with one node, one client and one
 * row. With an engine that does next to nothing, the difference is what the protocol adds.
 */
public final class ProtocolCost {
  private static final int SEARCHES = 20_000;
  private static final int SEALS = 300;

  private final TidemarkClient client;
  private final Samples samples;
  private Stopwatch times = new Stopwatch(System.nanoTime());

  private ProtocolCost(TidemarkClient client, Samples samples) {
    this.client = client;
    this.samples = samples;
  }

  /** The times of each kind of call, from the second of two rounds. */
  public static Map<String, Distribution> measure(String command, Path dir) throws IOException {
    var options = LocalCluster.in(dir).nodes(1).memory(2L << 30).faultHooks(false).eventLogs(false);
    LocalCluster cluster =
        options.arguments(Role.NODE, "--engine=" + Samples.ENGINE + "=" + command).start();
    try (Testbed testbed = Testbed.of(cluster);
        var samples =
            new Samples(
                command, cluster.store(cluster.cells().getFirst()), dir.resolve("samples"))) {
      var cost = new ProtocolCost(testbed.client(), samples);
      cost.round("warm");
      cost.times = new Stopwatch(System.nanoTime());
      cost.round("timed");
      return cost.times.timings().byKind();
    }
  }

  private void round(String name) {
    String own = name + "-own";
    client.admin().create(own, CreateRequest.opaque(1, 1, Samples.ENGINE, samples.kind.settings()));
    client.admin().create(name, CreateRequest.of(1, 1, List.of(Field.of("n", FieldType.LONG))));
    for (int seal = 1; seal <= SEALS; seal++) {
      int rows = seal;
      BuildRules rules = client.admin().buildRules(own);
      var change =
          new Change.Seal(
              List.of(samples.segment(rules, 0, Map.of(UUID.randomUUID().toString(), 1L), 0)));
      long saved =
          client.submit(
              own, new ChangeRequest(rules.spec().id(), change), UUID.randomUUID().toString());
      time("own engine, from saved until answered", () -> query(own, saved, rows));
      long written =
          client.write(
              name, ("{\"id\": \"" + seal + "\"}").getBytes(UTF_8), UUID.randomUUID().toString());
      time("built-in, from saved until answered", () -> search(name, written, rows));
      for (int i = 0; seal == 1 && i < SEARCHES; i++) {
        time("own engine, a search", () -> query(own, 0, 1));
        time("built-in, a search", () -> search(name, 0, 1));
      }
    }
  }

  private void query(String collection, long minChange, long right) {
    var answer = client.query(collection, EngineQuery.of(samples.kind.query(), minChange));
    check(answer.result() == null ? -1 : answer.result().tree().asLong(), right);
  }

  private void search(String collection, long minChange, long right) {
    check(
        client
            .search(collection, SearchRequest.builder().limit(0).minChange(minChange).build())
            .total(),
        right);
  }

  private static void check(long answer, long right) {
    if (answer != right) {
      throw new IllegalStateException("an answer was " + answer + ", not " + right);
    }
  }

  private void time(String kind, Runnable call) {
    long start = System.nanoTime();
    call.run();
    times.finished("", kind, start);
  }
}
