package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.api.Headers;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Does what the messages and the manual say, from the states in which they say it. */
@Tag("slow")
class CellCuresTest {
  private static final String FIRST = "first";
  private static final String SECOND = "cell2";
  private static final String COLLECTIONS = "/v1/collections/";

  @TempDir Path temp;

  private static ClusterOptions small(ClusterOptions options) {
    return options.nodes(1);
  }

  private static List<LocalProcess> of(LocalCluster cluster, String cell) {
    return cluster.processes().stream().filter(each -> each.cell().equals(cell)).toList();
  }

  private static Cli storeCli(LocalCluster cluster, String cell) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.processes(cell, Role.COORDINATOR).getFirst().address(),
            "--store=" + cluster.store(cell)));
  }

  private static Cli cli(LocalCluster cluster) {
    return new Cli(List.of("--url=" + cluster.url()));
  }

  /** Creates a collection with so many rows, and gives a version that has them. */
  private static long fill(LocalCluster cluster, String name, String cell, int rows) {
    var http = new Http(cluster.url());
    String definition = "{\"fields\": {}, \"cell\": \"" + cell + "\"}";
    Eventually.holds(() -> http.put(COLLECTIONS + name, definition).ok());
    String body =
        IntStream.range(0, rows)
            .mapToObj("{\"id\": \"r%d\"}\n"::formatted)
            .collect(Collectors.joining());
    Eventually.holds(() -> http.post(COLLECTIONS + name + "/rows", body).ok());
    return awaitRows(cluster.process("n1"), name, rows, 0);
  }

  private static long awaitRows(LocalProcess node, String name, int rows, long minVersion) {
    var version = new AtomicLong();
    Eventually.holds(
        () -> {
          String search = "{\"min_version\": " + minVersion + "}";
          JsonNode found =
              new Http(node.url())
                  .post(COLLECTIONS + name + "/search", minVersion == 0 ? "" : search)
                  .ok();
          assertThat(found.get("total").asInt()).isEqualTo(rows);
          version.set(found.get("version").asLong());
        });
    return version.get();
  }

  /** Starts the cell anew, on empty disks and in its old store. */
  private static void replace(LocalCluster cluster, String cell) {
    of(cluster, cell).forEach(LocalProcess::wipe);
    of(cluster, cell).forEach(LocalProcess::start);
    cluster.processes(cell, Role.WORKER).forEach(LocalProcess::awaitReady);
  }

  @Test
  void aCellThatAPowerCutTookIsForgottenAndItsDirectoryStartsAgain() {
    ClusterOptions options = small(ShortLease.cluster("power-cut"));
    try (LocalCluster cluster = options.cells(2).start()) {
      fill(cluster, "home", FIRST, 3);
      cluster.killAll();
      of(cluster, FIRST).forEach(LocalProcess::start);
      var http = new Http(cluster.url());
      Eventually.holds(() -> assertThatCode(() -> http.get("/healthz")).doesNotThrowAnyException());
      Eventually.holds(() -> http.call("GET", "/v1/cluster", "", Headers.ALLOW_PARTIAL, "1").ok());
      List<LocalProcess> coordinators = cluster.processes(FIRST, Role.COORDINATOR);
      coordinators.forEach(LocalProcess::pause);
      // The node then owes this call a fence, and passes on no other until that has arrived.
      assertThat(http.call("DELETE", "/v1/cells/" + SECOND, "").status()).isEqualTo(503);
      coordinators.forEach(LocalProcess::kill);
      coordinators.forEach(LocalProcess::start);
      Eventually.holds(
          () -> cli(cluster).ok("forget-cell", SECOND, "--old-store=" + cluster.store(SECOND)));
      awaitRows(cluster.process("n1"), "home", 3, 0);
    }
    try (LocalCluster cluster = options.cells(1).start()) {
      assertThat(cluster.cells()).containsExactly(FIRST);
      awaitRows(cluster.process("n1"), "home", 3, 0);
    }
  }

  @Test
  void aBackupIsRestoredAsOftenAsItsCellIsLostButNotBesideOneOfItsNames() {
    try (LocalCluster cluster = small(ShortLease.cluster("restored-cell")).cells(2).start()) {
      fill(cluster, "shop", SECOND, 3);
      storeCli(cluster, SECOND).ok("backup", temp);
      of(cluster, SECOND).forEach(LocalProcess::kill);
      Eventually.holds(
          () -> cli(cluster).ok("forget-cell", SECOND, "--old-store=" + cluster.store(SECOND)));
      for (int time = 0; time < 2; time++) {
        replace(cluster, SECOND);
        storeCli(cluster, SECOND).ok("restore", temp, "--replace");
        awaitRows(cluster.process("n1"), "shop", 3, 0);
      }

      of(cluster, SECOND).forEach(LocalProcess::kill);
      Eventually.holds(
          () -> cli(cluster).ok("forget-cell", SECOND, "--old-store=" + cluster.store(SECOND)));
      long live = fill(cluster, "shop", FIRST, 5);
      replace(cluster, SECOND);
      assertThat(storeCli(cluster, SECOND).fails("restore", temp, "--replace"))
          .contains("cell first has taken the name shop");
      cluster.startAll();
      cluster.nodes().forEach(node -> awaitRows(node, "shop", 5, live));
    }
  }

  @Test
  void ofTwoCollectionsWithOneNameTheOperatorKeepsOneAndItsVersionsStillRise() {
    try (LocalCluster cluster = small(ShortLease.cluster("clash")).start()) {
      storeCli(cluster, FIRST).ok("backup", temp);
      cluster.addCell();
      fill(cluster, "shop", SECOND, 3);
      fill(cluster, "orders", SECOND, 4);
      of(cluster, SECOND).forEach(LocalProcess::kill);
      replace(cluster, FIRST);
      storeCli(cluster, FIRST).ok("restore", temp, "--replace");
      long seen = fill(cluster, "shop", FIRST, 1);
      Function<URI, Http.Reply> write =
          node ->
              new Http(node)
                  .post(COLLECTIONS + "shop/rows", "{\"id\": \"r0\"}", "Idempotency-Key", "saved");
      Eventually.holds(() -> write.apply(cluster.process("n1").url()).ok());

      cluster.startAll();
      awaitRows(cluster.process("n1"), "orders", 4, 0);
      String cure = "tidemark drop shop --cell CELL";
      Eventually.holds(() -> assertThat(cli(cluster).run("status").out()).contains(cure));
      for (LocalProcess node : cluster.nodes()) {
        Eventually.holds(
            () ->
                assertThat(new Http(node.url()).post(COLLECTIONS + "shop/search", "").body())
                    .contains(cure));
        assertThat(write.apply(node.url()).status()).as("a saved write's repeat").isEqualTo(503);
      }
      assertThat(cli(cluster).fails("drop", "shop")).contains(cure);
      assertThat(cli(cluster).fails("drop", "shop", "--cell", "cell9"))
          .contains("there is no cell");

      cli(cluster).ok("drop", "shop", "--cell", FIRST);
      cluster.nodes().forEach(node -> awaitRows(node, "shop", 3, seen));
    }
  }

  @Test
  void aNewMemberIsToldItsCellsFlagsAndStopsWithoutThem() throws Exception {
    try (LocalCluster cluster = Clusters.named("cell-flags").cells(2).nodes(1).start()) {
      LocalProcess lost = cluster.process("cell2-c3");
      lost.wipe();
      var group = new Cli(List.of("--coordinators=" + cluster.process("cell2-c1").address()));
      Eventually.holds(
          () ->
              assertThat(group.ok("replace-member", lost.id() + "=" + lost.address()))
                  .contains("--cell cell2 --join " + cluster.process("c1").address()));

      Path log = temp.resolve("log");
      List<String> bare =
          lost.command().stream().filter(word -> !word.matches("--(cell|join)=.*")).toList();
      Process member =
          new ProcessBuilder(bare).redirectErrorStream(true).redirectOutput(log.toFile()).start();
      try {
        assertThat(member.waitFor(Eventually.LIMIT)).isTrue();
      } finally {
        member.destroyForcibly().waitFor();
      }
      assertThat(member.exitValue()).isNotZero();
      assertThat(log).content().contains("start this coordinator with --cell cell2");
      lost.start();
      lost.awaitReady();
    }
  }
}
