package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that have another's id, or that have lost touch. */
class StrangersTest {
  private static final String SHOP = "/v1/collections/shop";

  private static LocalCluster cluster;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("strangers").faultHooks(true).start();
    var http = new Http(cluster.url());
    http.put(SHOP, "{\"fields\": {\"n\": \"long\"}}").ok();
    http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok();
  }

  @AfterEach
  void wakeAll() {
    cluster.processes().forEach(LocalProcess::resume);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSecondProcessWithANodesIdIsRefusedAndTheFirstServesThroughout(@TempDir Path dir)
      throws IOException, InterruptedException {
    Path log = dir.resolve("log");
    Process twin =
        Cli.process(
                log,
                "node",
                "--id=n1",
                "--dir=" + dir.resolve("n1"),
                "--memory=64m",
                "--port=0",
                "--http-port=0",
                "--coordinators=" + cluster.process("c1").address(),
                "--store=" + cluster.store("first"))
            .start();
    try {
      Eventually.holds(() -> assertThat(log).content().contains("has the id n1"));
      assertServes(cluster.process("n1"));
    } finally {
      twin.destroyForcibly().waitFor();
    }
    assertServes(cluster.process("n1"));
  }

  @Test
  void onlyANodeThatAloneHearsNoLeaderStopsBeingReady() {
    List<LocalProcess> coordinators = cluster.processes(Role.COORDINATOR);
    LocalProcess deaf = cluster.process("n2");
    deaf.setFaults(new FaultPlan(Set.of(), Set.of("c1", "c2", "c3"), Map.of(), 0, "", Map.of()));
    Eventually.holds(() -> assertThat(ready(deaf).body()).contains("cut off"));
    ready(cluster.process("n1")).ok();

    coordinators.forEach(LocalProcess::pause);
    Eventually.holds(() -> ready(deaf).ok());
    Eventually.holds(() -> assertThat(ready(cluster.process("w1")).status()).isEqualTo(503));
    cluster.nodes().forEach(node -> ready(node).ok());

    coordinators.forEach(LocalProcess::resume);
    deaf.setFaults(FaultPlan.NONE);
    cluster.nodes().forEach(node -> Eventually.holds(() -> assertServes(node)));
  }

  private static Http.Reply ready(LocalProcess process) {
    return new Http(process.url()).get("/readyz");
  }

  private static void assertServes(LocalProcess node) {
    var http = new Http(node.url());
    long change = http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok().get("change").asLong();
    String search = "{\"timeout_ms\": 10000, \"min_change\": " + change + "}";
    assertThat(http.post(SHOP + "/search", search).ok().get("total").asInt()).isEqualTo(1);
    ready(node).ok();
  }
}
