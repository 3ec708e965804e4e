package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tidemark.bench.chaos.fault.FaultKind;
import dev.tidemark.bench.chaos.fault.Nemesis;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.load.Clients;
import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Upgrades real processes to the {@link NextRelease}, a few at a time. */
@Execution(ExecutionMode.CONCURRENT)
class RollingUpgradeTest {
  private static final long SEED = 1;
  private static final Duration FAULT_TIME = Duration.ofSeconds(4);
  private static final Set<FaultKind> FAULTS =
      Set.of(
          FaultKind.KILL,
          FaultKind.PAUSE,
          FaultKind.EMPTY_DISK,
          FaultKind.OLD_DISK,
          FaultKind.PARTITION);

  private enum Release {
    THIS,
    NEXT
  }

  private static Path nextClasses;

  @BeforeAll
  static void build() throws Exception {
    nextClasses = NextRelease.buildIn(Clusters.emptyDir("next-release"));
  }

  @Test
  void aClusterRollsForthBackAndForthAndIsFinalizedUnderLoadAndFaults() throws IOException {
    ClusterOptions options =
        Clusters.named("rolling-upgrade")
            .workers(2)
            .memory(16 << 20)
            .faultHooks(true)
            .arguments(Role.COORDINATOR, "--snapshot-every=300");
    try (LocalCluster cluster = options.start()) {
      Cli cli = Cli.of(cluster);
      try (var recorder = new Recorder(cluster.dir());
          var front = new Front(cluster.urls().stream().map(URI::toString).toList(), recorder);
          var clients = new Clients(front, SEED, 3, null)) {
        clients.fill(0.3);
        var nemesis = new Nemesis(cluster, front, clients, recorder, FAULTS, SEED, _ -> {});
        clients.startSearching(40);
        clients.startRound();

        for (Release release : List.of(Release.NEXT, Release.THIS, Release.NEXT)) {
          roll(cluster, release, nemesis);
        }
        assertThat(newThingsRead(cluster)).containsExactly("field");
        Eventually.holds(
            () -> assertThat(cli.ok("upgrade", "status")).contains("Every process supports"));
        assertThat(cli.ok("status")).contains("is not finalized");
        Eventually.holds(
            () ->
                assertThat(cli.ok("upgrade", "finalize"))
                    .contains("at feature level " + NextRelease.LEVEL));
        suffer(cluster, nemesis);
        suffer(cluster, nemesis);

        assertThat(clients.finishRound()).as("it settles").isTrue();
        nemesis.checkAlive();
      }
      JsonNode verdict = Cli.OFFLINE.json("chaos", "check", cluster.dir());
      assertThat(verdict.path("passed").asBoolean()).isTrue();
      assertThat(verdict.at("/checked/faults").asInt()).isGreaterThanOrEqualTo(8);
      assertThat(newThingsRead(cluster)).containsOnly("field", "message", "record", "object");

      install(cluster, Release.THIS);
      restart(wave(cluster, 1)).forEach(RollingUpgradeTest::assertRefused);
      assertThat(cli.ok("status")).contains("Feature level " + NextRelease.LEVEL + ".");
    }
  }

  @Test
  void finalizingWaitsForEveryCellAndForAbsentMembers() throws IOException {
    try (LocalCluster cluster = Clusters.named("upgraded-cells").cells(2).nodes(1).start()) {
      Cli cli = Cli.of(cluster);
      String later = cluster.cells().getLast();
      LocalProcess spare = cluster.addNode(16 << 20);
      LocalProcess member = cluster.processes(later, Role.COORDINATOR).getLast();
      LocalProcess worker = cluster.processes(later, Role.WORKER).getFirst();
      spare.kill();
      install(cluster, Release.NEXT);
      restart(
              cluster.processes().stream()
                  .filter(each -> !List.of(spare, worker).contains(each))
                  .toList())
          .forEach(LocalProcess::awaitReady);
      member.kill();

      Eventually.holds(
          () ->
              assertThat(cli.fails("upgrade", "finalize"))
                  .contains(
                      spare.id() + " is absent",
                      member.id() + " is absent",
                      worker.id() + " runs"));
      assertThat(newThingsRead(cluster)).containsExactly("field");

      restart(List.of(spare, member, worker));
      Eventually.holds(
          () ->
              assertThat(cli.json("upgrade", "finalize").path("level").asInt())
                  .isEqualTo(NextRelease.LEVEL));

      // With nobody left to refuse them, old coordinators find the level in their logs.
      cluster.killAll();
      install(cluster, Release.THIS);
      List<LocalProcess> group = restart(cluster.processes(later, Role.COORDINATOR));
      worker.start();
      Eventually.holds(
          () -> assertThat(group).anySatisfy(RollingUpgradeTest::assertStoppedByItsLog));
    }
  }

  /** A process that a fault kills meanwhile comes back on the new release, as a pod would. */
  private static void roll(LocalCluster cluster, Release release, Nemesis nemesis)
      throws IOException {
    install(cluster, release);
    for (int number = 1; number <= 3; number++) {
      nemesis.checkAlive();
      restart(wave(cluster, number)).forEach(LocalProcess::awaitReady);
      if (number == 1) {
        Eventually.holds(
            () ->
                assertThat(Cli.of(cluster).fails("upgrade", "finalize"))
                    .contains("not every process"));
      }
      if (number < 3) {
        suffer(cluster, nemesis);
      }
    }
  }

  private static void suffer(LocalCluster cluster, Nemesis nemesis) throws IOException {
    nemesis.round(FAULT_TIME);
    cluster.processes().forEach(LocalProcess::awaitReady);
  }

  /** One process of each role. */
  private static List<LocalProcess> wave(LocalCluster cluster, int number) {
    return cluster.processes().stream()
        .filter(each -> each.id().endsWith(Integer.toString(number)))
        .toList();
  }

  private static List<LocalProcess> restart(List<LocalProcess> processes) {
    for (LocalProcess process : processes) {
      process.stop();
      process.start();
    }
    return processes;
  }

  /** Processes read their class path from this file when they start. */
  private static void install(LocalCluster cluster, Release release) throws IOException {
    Path file = cluster.dir().resolve("classpath.args");
    String patch = nextClasses + File.pathSeparator;
    String plain = Files.readString(file).replace(patch, "");
    Files.writeString(
        file, release == Release.NEXT ? plain.replace("-cp \"", "-cp \"" + patch) : plain);
  }

  /** A coordinator whose snapshot has the new level stops. Any other process stays, unready. */
  private static void assertRefused(LocalProcess old) {
    Eventually.holds(
        () -> {
          if (old.role() == Role.COORDINATOR && !old.isAlive()) {
            assertStoppedByItsLog(old);
            return;
          }
          Http.Reply reply = assertDoesNotThrow(() -> new Http(old.url()).get("/readyz"));
          assertThat(reply.status()).isEqualTo(503);
          assertThat(reply.body())
              .contains("this release cannot join", "the cluster is at level " + NextRelease.LEVEL);
        });
  }

  private static void assertStoppedByItsLog(LocalProcess old) {
    assertThat(old.log()).content().contains("was finalized at feature level " + NextRelease.LEVEL);
    assertThat(old.isAlive()).isFalse();
  }

  private static Set<String> newThingsRead(LocalCluster cluster) throws IOException {
    var things = new TreeSet<String>();
    for (LocalProcess process : cluster.processes()) {
      Files.readAllLines(process.log(), StandardCharsets.ISO_8859_1).stream()
          .filter(line -> line.startsWith(NextRelease.READ))
          .forEach(line -> things.add(line.substring(NextRelease.READ.length())));
    }
    return things;
  }
}
