package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok();
      http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok();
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

  private static void awaitTheRow(Http node) {
    Eventually.holds(() -> assertThatCode(() -> node.get("/healthz")).doesNotThrowAnyException());
    Eventually.holds(
        () -> assertThat(node.post(SHOP + "/search", "{}").ok().get("total").asInt()).isOne());
  }
}
