package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.bench.chaos.fault.FaultKind;
import dev.tidemark.bench.chaos.fault.Nemesis;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.load.Clients;
import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Release;
import dev.tidemark.local.Role;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Residency;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades real processes of release 0.6.0. {@code TIDEMARK_TEST_PREVIOUS} names that release's
 * {@code tidemark} script.
 */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_PREVIOUS", matches = ".+")
class PreviousReleaseTest {
  private static final long SEED = 1;
  private static final Duration FAULT_TIME = Duration.ofSeconds(4);
  private static final Set<FaultKind> FAULTS =
      Set.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.EMPTY_DISK,
          FaultKind.OLD_DISK,
          FaultKind.PARTITION);
  private static final String ROW = "{\"id\":\"x\",\"title\":\"elm\"}\n";
  private static final String NOW = "-cp \"" + System.getProperty("java.class.path") + "\"\n";

  private String previous = "";

  @Test
  void aClusterRollsForthBackAndForthUnderSearchesAndFaults() throws IOException {
    ClusterOptions options =
        Clusters.named("previous-rolled")
            .workers(2)
            .memory(16 << 20)
            .faultHooks(true)
            .arguments(Role.COORDINATOR, "--snapshot-every=300");
    try (LocalCluster cluster = start(options)) {
      Cli cli = Cli.of(cluster);
      try (var recorder = new Recorder(cluster.dir());
          var front = new Front(cluster.urls().stream().map(URI::toString).toList(), recorder);
          var clients = new Clients(front, SEED, 3, null)) {
        clients.fill(0.3);
        var nemesis = new Nemesis(cluster, front, clients, recorder, FAULTS, SEED, _ -> {});
        clients.startSearching(40);
        for (String release : List.of(NOW, previous, NOW)) {
          if (release.equals(NOW)) {
            writeUnderFaults(cluster, clients, nemesis);
            cli.ok("upgrade", "flush");
          }
          install(cluster, release);
          for (int number = 1; number <= 3; number++) {
            nemesis.checkAlive();
            restart(wave(cluster, number));
            if (number < 3) {
              suffer(cluster, nemesis);
            }
          }
          assertThat(clients.finishRound()).as("it settles").isTrue();
        }
        finalizeUpgrade(cli);
        writeUnderFaults(cluster, clients, nemesis);
        nemesis.checkAlive();
      }
      assertThat(Cli.OFFLINE.json("chaos", "check", cluster.dir()).path("passed").asBoolean())
          .isTrue();
    }
  }

  @Test
  void aFeedThatWasNotPausedStopsTheUpgradeAndLosesNothing() throws IOException {
    try (LocalCluster cluster = start(Clusters.named("previous-fed"));
        TidemarkClient client = Clusters.client(cluster)) {
      Cli cli = Cli.of(cluster);
      Shop shop = shopWithATail(client, "shop");
      LocalProcess follower = cluster.process(followerOf(client));

      // The old leader still serves a tail, which the new node does without until its flush.
      install(cluster, NOW);
      shop.whileSearching(
          () -> {
            cluster.process("n3").stop();
            cluster.process("n3").start();
            shop.write(1);
            follower.stop();
            follower.start();
            Eventually.holds(() -> assertThat(follower.isAlive()).isFalse());
            assertThat(follower.log()).content().contains("tidemark upgrade flush");
          });
      assertPaused(cluster.process("n3"));

      // Its log still has the tail that stopped it.
      cli.ok("upgrade", "flush");
      cluster.process("n3").awaitReady();
      shop.whileSearching(
          () -> {
            restart(List.of(follower));
            cluster.processes(Role.COORDINATOR).forEach(each -> restart(List.of(each)));
          });
      assertPaused(cluster.process("n1"));
      shop.checkWhole(client);

      for (String id : List.of("w1", "n1", "n2")) {
        restart(List.of(cluster.process(id)));
      }
      finalizeUpgrade(cli);
      shop.write(1).checkWhole(client);
    }
  }

  @Test
  void aWholeNewGroupLeavesTheTailsToTheOldReleaseWhileItsNodesRun() throws IOException {
    try (LocalCluster cluster = start(Clusters.named("previous-group"));
        TidemarkClient client = Clusters.client(cluster)) {
      Shop shop = shopWithATail(client, "shop");
      List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
      install(cluster, NOW);
      group.forEach(LocalProcess::kill);
      group.forEach(LocalProcess::start);
      Eventually.holds(
          () -> assertThat(group).filteredOn(LocalProcess::isAlive).hasSizeLessThan(2));
      assertThat(group)
          .filteredOn(each -> !each.isAlive())
          .allSatisfy(each -> assertThat(each.log()).content().contains("tidemark upgrade flush"));

      install(cluster, previous);
      restart(group);
      shop.write(1).checkWhole(client);

      // A restart flushes before it stops anything.
      assertThat(Cli.of(cluster).fails("restart", "--exec=exit 3")).contains("exited with 3");
      assertThat(client.admin().status("shop").tailRows()).isZero();
    }
  }

  @Test
  void aClusterThatWasKilledWithFullTailsOpensWhole() throws IOException {
    try (LocalCluster cluster = start(Clusters.named("previous-stopped"));
        TidemarkClient client = Clusters.client(cluster)) {
      List<Shop> shops =
          IntStream.range(0, 3).mapToObj(number -> new Shop(client, "shop" + number, 2)).toList();
      client.admin().setResidency("shop2", Residency.ON_DEMAND);
      cluster.process("w1").kill(); // Nothing is flushed from now on.
      shops.forEach(shop -> shop.write(40));
      client.admin().checkpoint("shop1", "cut");
      assertThat(client.admin().status("shop0").tailRows()).isEqualTo(2_000);

      cluster.killAll();
      install(cluster, NOW);
      cluster.startAll();
      shops.forEach(shop -> Eventually.holds(() -> shop.checkWhole(client)));
      assertThat(client.admin().upgradeStatus().level()).isEqualTo(FeatureLevels.THIRD);
      shops.forEach(shop -> shop.write(1).checkWhole(client));
    }
  }

  @Test
  void theRestartCommandUpgradesTwoCellsThatHaveTails(@TempDir Path requests) throws IOException {
    try (LocalCluster cluster = start(Clusters.named("previous-cells").cells(2).nodes(3));
        TidemarkClient client = Clusters.client(cluster)) {
      List<Shop> shops = List.of(shopWithATail(client, "one"), shopWithATail(client, "two"));
      assertThat(client.admin().status("one").cell())
          .isNotEqualTo(client.admin().status("two").cell());
      install(cluster, NOW);
      String ask = "--exec=touch '%s'/$TIDEMARK_ID".formatted(requests);
      var restart =
          CompletableFuture.runAsync(
              () -> Cli.of(cluster).ok("restart", ask, "--wait=300"), Thread::startVirtualThread);
      Runnable obey =
          () ->
              cluster.processes().stream()
                  .filter(each -> requests.resolve(each.id()).toFile().delete())
                  .forEach(cluster::stopAndStart);
      shops
          .getLast()
          .whileSearching(
              () ->
                  await()
                      .atMost(Duration.ofMinutes(10))
                      .until(
                          () -> {
                            obey.run();
                            return restart.isDone();
                          }));
      restart.join();
      finalizeUpgrade(Cli.of(cluster));
      shops.forEach(shop -> shop.write(1).checkWhole(client));
    }
  }

  /** The tail is too small a part of it to be flushed when its writer pauses. */
  private static Shop shopWithATail(TidemarkClient client, String name) {
    Shop shop = new Shop(client, name, 3).write(60);
    Eventually.holds(() -> client.admin().savedPieces(name));
    shop.write(1);
    assertThat(client.admin().status(name).tailRows()).isPositive();
    return shop;
  }

  private static String followerOf(TidemarkClient client) {
    return client.admin().cluster().leader().equals("c1") ? "c2" : "c1";
  }

  private static void assertPaused(LocalProcess node) {
    Eventually.holds(
        () -> {
          Http.Reply reply = new Http(node.url()).post("/v1/collections/shop/rows", ROW);
          assertThat(reply.status()).isEqualTo(429);
          assertThat(reply.body()).contains("tidemark upgrade finalize");
        });
  }

  private static void finalizeUpgrade(Cli cli) {
    Eventually.holds(() -> assertThat(cli.ok("upgrade", "finalize")).contains("level 3"));
  }

  private static void writeUnderFaults(LocalCluster cluster, Clients clients, Nemesis nemesis)
      throws IOException {
    clients.startRound();
    suffer(cluster, nemesis);
    assertThat(clients.finishRound()).as("it settles").isTrue();
  }

  private static void suffer(LocalCluster cluster, Nemesis nemesis) throws IOException {
    nemesis.round(FAULT_TIME);
    cluster.processes().forEach(LocalProcess::awaitReady);
  }

  @Test
  void theOldReleaseLeavesADirectoryWithPageFilesAlone() throws IOException {
    ClusterOptions options =
        Clusters.named("previous-pages").arguments(Role.COORDINATOR, "--snapshot-every=5");
    try (LocalCluster cluster = start(options);
        TidemarkClient client = Clusters.client(cluster)) {
      cluster.killAll();
      install(cluster, NOW);
      cluster.startAll();
      finalizeUpgrade(Cli.of(cluster));
      var shop = new Shop(client, "shop", 2);
      cluster.process("w1").kill();
      shop.write(40);
      cluster.killAll();

      install(cluster, previous);
      for (LocalProcess member : cluster.processes(Role.COORDINATOR)) {
        member.start();
        Eventually.holds(() -> assertThat(member.isAlive()).isFalse());
        assertThat(member.log()).content().contains("found format 7");
      }
      install(cluster, NOW);
      cluster.startAll();
      Eventually.holds(() -> shop.checkWhole(client));
      assertThat(cluster.processes(Role.COORDINATOR))
          .allSatisfy(member -> assertThat(member.dir().resolve("set-aside")).doesNotExist());
    }
  }

  private LocalCluster start(ClusterOptions options) throws IOException {
    Path launcher = Path.of(System.getenv("TIDEMARK_TEST_PREVIOUS"));
    LocalCluster cluster = options.release(Release.of(launcher)).start();
    previous = Files.readString(classPathOf(cluster));
    return cluster;
  }

  private static void install(LocalCluster cluster, String release) throws IOException {
    Files.writeString(classPathOf(cluster), release);
  }

  /** Processes read this file when they start. */
  private static Path classPathOf(LocalCluster cluster) {
    return cluster.dir().resolve("classpath.args");
  }

  /** One process of each role. */
  private static List<LocalProcess> wave(LocalCluster cluster, int number) {
    return cluster.processes().stream()
        .filter(each -> each.id().endsWith(Integer.toString(number)))
        .toList();
  }

  private static void restart(List<LocalProcess> processes) {
    for (LocalProcess process : processes) {
      process.stop();
      process.start();
    }
    processes.forEach(LocalProcess::awaitReady);
  }
}
