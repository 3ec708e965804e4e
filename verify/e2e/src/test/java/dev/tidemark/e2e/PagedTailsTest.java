package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Megabytes of rows that only page files and the log have, since no worker runs to flush them. */
@Tag("slow")
class PagedTailsTest {
  private static final String SHOP = Revised.path(Writer.COLLECTION);

  @TempDir Path scratch;

  private final Random random = new Random(65);
  private int rows;

  private static LocalCluster start(String name) {
    return ShortLease.cluster(name)
        .nodes(1)
        .memory(2L << 30)
        .arguments(Role.COORDINATOR, "--snapshot-every=20")
        .start();
  }

  private static Http begin(LocalCluster cluster) {
    var http = new Http(cluster.url());
    SetUp.run(() -> http.put(SHOP, "{\"fields\": {\"title\": {\"type\": \"text\"}}}").ok());
    cluster.process("w1").kill();
    return http;
  }

  private void write(Http http, int count) {
    for (int at = 0; at < count; at++) {
      String title = "kettle" + random.nextInt() + "-".repeat(40_000);
      String row = "{\"id\": \"r%d\", \"title\": \"%s\"}".formatted(rows++, title);
      long change = Revised.read(() -> http.post(SHOP + "/rows", row)).path("change").asLong();
      Revised.read(
          () -> http.post(SHOP + "/search", "{\"limit\": 0, \"min_change\": " + change + "}"));
    }
  }

  /** The node starts empty, so it has only what the leader sends it. */
  private void assertServesAll(LocalCluster cluster) {
    cluster.nodes().forEach(LocalProcess::wipe);
    cluster.nodes().forEach(LocalProcess::start);
    var http = new Http(cluster.url());
    cluster.nodes().forEach(LocalProcess::awaitReady);
    Eventually.holds(
        () ->
            assertThat(http.post(SHOP + "/search", "{\"limit\": 0}").ok().path("total").asInt())
                .isEqualTo(rows));
  }

  private static void startCoordinators(LocalCluster cluster) {
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::start);
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::awaitReady);
  }

  private static List<Path> pageFiles(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(it -> it.getFileName().toString().contains("pages")).toList();
    }
  }

  private static void awaitArchive(Http http) {
    Eventually.holds(
        () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
  }

  @Test
  void theyOutliveKillsDamageOldDisksAndTheLossOfAllDisks() throws IOException {
    try (LocalCluster cluster = start("paged-tails")) {
      Http http = begin(cluster);
      List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
      write(http, 130);
      group.forEach(LocalProcess::kill);
      group.forEach(each -> each.saveDisk(scratch.resolve(each.id())));
      startCoordinators(cluster);
      write(http, 40);

      LocalProcess harmed = group.getFirst();
      harmed.kill();
      List<Path> pages = pageFiles(harmed.dir().resolve("raft"));
      assertThat(pages).isNotEmpty();
      for (Path file : pages) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
      startCoordinators(cluster);
      assertThat(harmed.dir().resolve("set-aside")).exists();
      write(http, 10);
      awaitArchive(http);
      assertThat(pageFiles(cluster.dir().resolve("store/archive"))).isNotEmpty();

      group.forEach(LocalProcess::kill);
      group.forEach(each -> each.restoreDisk(scratch.resolve(each.id())));
      startCoordinators(cluster);
      assertServesAll(cluster);
      write(http, 1);
      awaitArchive(http);

      group.forEach(LocalProcess::wipe);
      startCoordinators(cluster);
      Eventually.holds(() -> assertThat(http.get(SHOP).body()).contains("another cluster"));
      new Cli(
              List.of(
                  "--archive=" + cluster.dir().resolve("store"),
                  "--coordinators=" + group.getFirst().address()))
          .ok("restore", "--assume-complete");
      assertServesAll(cluster);
    }
  }

  @Test
  void aBackupThatWasUpdatedHasThemAll() throws IOException {
    Path backup = scratch.resolve("backup");
    try (LocalCluster cluster = start("paged-backup")) {
      Http http = begin(cluster);
      write(http, 120);
      cli(cluster).ok("backup", backup.toString());
      List<Path> first = pageFiles(backup);
      write(http, 10);
      cli(cluster).ok("backup", backup.toString());
      assertThat(pageFiles(backup)).containsAll(first).hasSize(first.size() + 1);
    }
    try (LocalCluster fresh = start("paged-restored")) {
      cli(fresh).ok("restore", backup.toString());
      assertServesAll(fresh);
    }
  }

  private static Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c1").address(),
            "--store=" + cluster.dir().resolve("store")));
  }
}
