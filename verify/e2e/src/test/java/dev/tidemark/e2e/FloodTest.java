package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many readers at once, each within the limits. */
@Tag("slow")
class FloodTest {
  private static final String SEARCH = "/v1/collections/shop/search";

  /** One node takes the whole flood. With two, slow asks are hedged and the losers wait on. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @EnabledOnOs(OS.LINUX)
  void largePagesAndFacetsKeepANodeWithinItsAllowance(int nodes) throws Exception {
    try (LocalCluster cluster = Clusters.named("flood").nodes(nodes).memory(2L << 30).start();
        TidemarkClient client = Clusters.client(cluster)) {
      fill(client, nodes, 240_000, id -> id < 2_000 ? "oak ".repeat(2_000) : "x");
      var http = new Http(cluster.url());
      long most = 0;
      for (String search :
          List.of(
              "{\"text\": \"oak\", \"limit\": 1000}",
              "{\"facets\": [\"tag\"], \"facet_size\": 10000, \"limit\": 0}")) {
        for (int wave = 0; wave < 3; wave++) {
          for (long mib :
              atOnce(200, () -> anonymousMibAfter(http.post(SEARCH, search), cluster))) {
            most = Math.max(most, mib);
          }
        }
      }
      assertThat(most).as("MiB beside its data").isLessThanOrEqualTo(650);
    }
  }

  @Test
  void pinnedReadersOfAFullNodeGetEveryPageBesideACompaction() throws Exception {
    try (LocalCluster cluster = Clusters.named("pinned-flood").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      fill(client, 1, 25_000, id -> (id + " ").repeat(1_000 / (id + " ").length()));
      var http = new Http(cluster.url());
      client.admin().compact("shop");

      assertThat(atOnce(300, () -> firstRefusalOfPages(http)))
          .as("unanswered pages")
          .containsOnly("");
    }
  }

  private static String firstRefusalOfPages(Http http) throws InterruptedException {
    String cursor = "";
    for (int page = 0; page < 5; page++) {
      Http.Reply reply =
          http.post(SEARCH, "{\"pin\": true, \"sort\": [{\"field\": \"tag\"}]" + cursor + "}");
      if (reply.status() != 200) {
        return reply.body();
      }
      cursor = ", \"cursor\": " + reply.json().path("cursor");
      Thread.sleep(2_000);
    }
    return "";
  }

  private static void fill(TidemarkClient client, int copies, int rows, IntFunction<String> body) {
    var fields = List.of(Field.of("body", FieldType.TEXT), Field.of("tag", FieldType.KEYWORD));
    client.admin().create("shop", CreateRequest.of(16, copies, fields));
    int each = rows / 25;
    for (int from = 0; from < rows; from += each) {
      var batch = new Batch();
      IntStream.range(from, from + each)
          .forEach(
              id ->
                  batch.put(
                      "p" + id, Map.of("body", body.apply(id), "tag", "%032d".formatted(id))));
      client.write("shop", batch);
    }
    Eventually.settled(client, "shop");
  }

  private static <T> List<T> atOnce(int readers, Callable<T> reader) throws Exception {
    var results = new ArrayList<T>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> done : threads.invokeAll(Collections.nCopies(readers, reader))) {
        results.add(done.get());
      }
    }
    return results;
  }

  private static long anonymousMibAfter(Http.Reply reply, LocalCluster cluster) {
    assertThat(reply.status()).isIn(200, 429, 503);
    ProcessHandle node = ProcessHandle.of(cluster.nodes().getFirst().pid()).orElseThrow();
    return new ProcessWatch().sample(node).anonymousBytes() >> 20;
  }
}
