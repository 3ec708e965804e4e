package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code tidemark restart}, with this test in the place of an init system. */
class RestartCommandTest {
  @TempDir Path requests;

  @Test
  void itGoesByZonesAndStopsWhereItMust() {
    try (LocalCluster cluster =
            Clusters.named("restart").coordinators(3).workers(1).nodes(4).zones(2).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Cli cli = Cli.of(cluster);
      String ask =
          "--exec=touch '%s'/$TIDEMARK_ROLE-$TIDEMARK_ID@$TIDEMARK_HOST".formatted(requests);
      Shop shop = new Shop(client, "shop", 1).write(3);
      assertThat(cli.fails("restart", ask)).contains("shop has one copy");
      cli.ok("copies", "shop", 2);
      assertThat(cli.fails("restart", "--exec=echo no route; exit 3"))
          .contains("no route", "exited with 3");
      assertThat(cli.fails("restart", "--exec=true", "--role=worker", "--wait=1"))
          .contains("for w1 to restart and be ready");
      assertThat(cli.fails("restart", "--exec=sleep 100", "--role=worker", "--wait=1"))
          .contains("the command has not ended");
      assertThat(
              cli.json(
                      "restart",
                      ask,
                      "--release="
                          + client.admin().upgradeStatus().processes().getFirst().release())
                  .path("restarted"))
          .isEmpty();
      assertThat(requests).isEmptyDirectory();

      var order = new ArrayList<String>();
      shop.whileSearching(
          () -> {
            var restart =
                CompletableFuture.runAsync(
                    () -> cli.ok("restart", ask, "--wait=300"), Thread::startVirtualThread);
            await()
                .atMost(Duration.ofMinutes(10))
                .until(
                    () -> {
                      obey(cluster, order);
                      return restart.isDone();
                    });
            restart.join();
          });
      assertThat(order).hasSize(8);
      assertThat(order.subList(0, 3)).containsOnly("c1", "c2", "c3");
      assertThat(order.subList(4, 6)).containsOnly("n1", "n3");
      shop.write(1).checkWhole(client);

      cluster.process("c1").kill();
      assertThat(cli.fails("restart", ask, "--wait=1"))
          .contains("c1 is not running", "the other coordinators to be ready");
      assertThat(requests).isEmptyDirectory();
    }
  }

  @Test
  void aWorkerThatIsHeardOnlyMeanwhileIsRestartedToo() {
    try (LocalCluster cluster = Clusters.named("restart-late").workers(2).nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Supplier<List<String>> heard =
          () ->
              client.admin().upgradeStatus().processes().stream()
                  .filter(process -> process.incarnation() != null)
                  .map(process -> process.id())
                  .toList();
      cluster.process("w2").pause();
      await().atMost(Duration.ofMinutes(2)).until(() -> !heard.get().contains("w2"));
      String ask =
          "--exec=touch '%s'/$TIDEMARK_ROLE-$TIDEMARK_ID@$TIDEMARK_HOST".formatted(requests);
      var restart =
          CompletableFuture.runAsync(
              () -> Cli.of(cluster).ok("restart", ask, "--role=worker", "--wait=300"),
              Thread::startVirtualThread);
      await().atMost(Duration.ofMinutes(2)).until(() -> requests.toFile().list().length > 0);
      cluster.process("w2").resume();
      await().atMost(Duration.ofMinutes(2)).until(() -> heard.get().contains("w2"));

      var order = new ArrayList<String>();
      await()
          .atMost(Duration.ofMinutes(5))
          .until(
              () -> {
                obey(cluster, order);
                return restart.isDone();
              });
      restart.join();
      assertThat(order).containsExactly("w1", "w2");
    }
  }

  private void obey(LocalCluster cluster, List<String> order) {
    for (LocalProcess process : cluster.processes()) {
      if (requests.resolve(process.toString().replace(' ', '-') + "@127.0.0.1").toFile().delete()) {
        order.add(process.id());
        cluster.stopAndStart(process);
      }
    }
  }
}
