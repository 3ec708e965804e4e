package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Query nodes restart on their own disks, and cannot reach the store. */
@Tag("slow")
class StoreOutageTest {
  private static final String SHOP = "/v1/collections/shop";

  @TempDir Path temp;

  @Test
  void aNodeIsReadyInAnOutageButNotWithAWrongStore() throws IOException, InterruptedException {
    Path store = temp.resolve("store");
    try (LocalCluster cluster =
        Clusters.named("store-outage").nodes(2).store(store.toString()).start()) {
      LocalProcess node = cluster.process("n2");
      var http = new Http(node.url());
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());
      SetUp.run(() -> http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      awaitTheRow(http);

      node.kill();
      List<String> mistyped =
          node.command().stream().map(word -> word.replace(store.toString(), store + "x")).toList();
      Process wrong =
          new ProcessBuilder(mistyped)
              .redirectErrorStream(true)
              .redirectOutput(temp.resolve("log").toFile())
              .start();
      try {
        awaitTheRow(http);
        Thread.sleep(3_000); // It asks the other node within a second of serving.
        assertThat(http.get("/readyz").body()).contains("cannot use the store");
      } finally {
        wrong.destroyForcibly().waitFor();
      }

      Files.move(store, temp.resolve("unmounted"));
      node.start();
      awaitTheRow(http);
      Eventually.holds(() -> http.get("/readyz").ok());
      Eventually.holds(
          () -> assertThat(http.get("/v1/cluster").body()).contains("cannot use the store"));
    }
  }

  /** Which it is depends on how long ago a node last confirmed the store's stamp. */
  @Test
  void whileNoNodeCanReadTheStoreABulkWriteIsServedOrCanBeRetried() {
    try (LocalCluster cluster = Clusters.named("no-reader").nodes(2).faultHooks(true).start()) {
      var http = new Http(cluster.url());
      String padding = " ".repeat(Call.Append.MAX_BYTES);
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 4, \"fields\": {}}").ok());
      Revised.read(() -> http.post(SHOP + "/rows", "{\"id\": \"a\"}" + padding));
      String rows =
          Stream.generate(() -> "{\"id\": \"%s\"}\n".formatted(UUID.randomUUID()))
              .limit(5_000)
              .collect(Collectors.joining());
      Supplier<Http.Reply> write = () -> http.post(SHOP + "/rows", rows, "Idempotency-Key", "bulk");

      var noStore = new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());
      Eventually.suffer(cluster.nodes(), noStore);
      Http.Reply reply = write.get();
      if (reply.status() != 200) {
        assertThat(reply.json().at("/error/retryable").asBoolean()).as(reply.body()).isTrue();
        Eventually.suffer(cluster.nodes(), FaultPlan.NONE);
      }
      JsonNode saved = reply.status() == 200 ? reply.json() : Revised.read(write);
      String search = "{\"min_change\": " + saved.required("change") + "}";
      assertThat(Revised.read(() -> http.post(SHOP + "/search", search)).path("total").asInt())
          .isEqualTo(5_001);
    }
  }

  private static void awaitTheRow(Http node) {
    Eventually.holds(() -> assertThatCode(() -> node.get("/healthz")).doesNotThrowAnyException());
    Eventually.holds(
        () -> assertThat(node.post(SHOP + "/search", "{}").ok().get("total").asInt()).isOne());
  }
}
