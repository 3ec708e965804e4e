package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Every coordinator loses its disk, while the nodes, the worker and the store go on. */
@Tag("slow")
class ArchiveRestoreTest {
  private static final String SHOP = "/v1/collections/shop";

  @Test
  void runningNodesServeTheLatestStateAndThenAnEarlierOne() throws IOException {
    try (LocalCluster cluster =
        ShortLease.cluster("archive-restore")
            .nodes(2)
            .arguments(Role.COORDINATOR, "--history", "1h")
            .start()) {
      var http = new Http(cluster.process("n1").url());
      var cli =
          new Cli(
              List.of(
                  "--archive=" + cluster.dir().resolve("store"),
                  "--coordinators=" + cluster.process("c1").address()));
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 2, \"fields\": {}}").ok());
      write(http, "in a segment");
      compact(http);
      write(http, "in the tail");
      awaitArchive(http);
      Instant earlier = Instant.now();
      compact(http);
      long highest = write(http, "later");
      awaitArchive(http);
      assertThat(cli.fails("restore")).contains("a restore needs a new one");

      loseDisks(cluster);
      Path copy = copyArchive(cluster);
      awaitStrangers(http);
      assertThat(cli.fails("restore", "--at=2020-01-01T00:00:00Z")).contains("goes back only to");
      assertThat(new Cli(List.of("--archive=" + copy, cli.flags().getLast())).fails("restore"))
          .contains("a copy of the store");
      assertThat(cli.ok("restore")).contains("Restored 1 collection");
      awaitRows(cluster, "in a segment", "in the tail", "later");
      long next = write(http, "after the restore");
      assertThat(next).isGreaterThan(highest);
      awaitRows(cluster, "in a segment", "in the tail", "later", "after the restore");

      loseDisks(cluster);
      cluster.process("w1").restart(); // It joins the empty cluster, and marks the store for it.
      loseDisks(cluster);
      cluster.process("n2").restart();
      // That empty cluster may have been lost before it had recorded a lease.
      cli.ok("restore", "--at=" + earlier, "--assume-stopped");
      awaitRows(cluster, "in a segment", "in the tail");
      assertThat(write(http, "last")).isGreaterThan(next);
      compact(http);
      awaitRows(cluster, "in a segment", "in the tail", "last");
      assertThat(http.post(SHOP + "/search", "{\"min_change\": " + next + "}").status())
          .isEqualTo(409);
      awaitArchive(http);
    }
  }

  @Test
  void anArchiveThatEndsEarlyIsRefusedByNameAndOneThatNobodyConfirmsNeedsTheOperatorsWord()
      throws IOException {
    try (LocalCluster cluster = ShortLease.cluster("archive-end").nodes(1).start()) {
      var http = new Http(cluster.url());
      Path store = cluster.dir().resolve("store");
      String coordinator = "--coordinators=" + cluster.process("c1").address();
      var cli = new Cli(List.of("--archive=" + store, coordinator));
      SetUp.run(() -> http.put(SHOP, "{\"fields\": {}}").ok());
      write(http, "first");
      awaitArchive(http);
      Path copy = copyArchive(cluster);
      write(http, "last");
      awaitArchive(http);
      cluster.process("w1").stop(); // The node knows too, though it has saved no part.
      Clock.sleep(Duration.ofSeconds(3)); // The leader tells it twice a second.
      loseDisks(cluster);
      awaitStrangers(http);

      Path last;
      try (Stream<Path> files = Files.list(store.resolve("archive"))) {
        last = files.max(Comparator.naturalOrder()).orElseThrow();
      }
      Path aside = Files.move(last, cluster.dir().resolve("aside"));
      assertThat(cli.fails("restore"))
          .contains(last.getFileName() + " is missing", "--up-to-damage");
      assertThat(cli.fails("restore", "--assume-complete")).contains("is missing");
      Files.move(aside, last);

      cluster.process("n1").kill();
      assertThat(new Cli(List.of("--archive=" + copy, coordinator)).fails("restore"))
          .contains("--assume-complete");
      cluster.process("n1").start();
      assertThat(cli.fails("restore")).contains("--assume-complete");
      cli.ok("restore", "--assume-complete");
      cluster.startAll();
      awaitRows(cluster, "first", "last");
    }
  }

  private static Path copyArchive(LocalCluster cluster) throws IOException {
    Path copy = Files.createDirectory(cluster.dir().resolve("copy"));
    for (String folder : List.of("archive", "histories", "stores", "addresses")) {
      Trees.copy(cluster.dir().resolve("store").resolve(folder), copy.resolve(folder));
    }
    return copy;
  }

  private static void loseDisks(LocalCluster cluster) {
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::wipe);
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::start);
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::awaitReady);
  }

  private static void awaitStrangers(Http http) {
    Eventually.holds(() -> assertThat(http.get(SHOP).body()).contains("another cluster"));
  }

  private static long write(Http http, String id) {
    return untilDone(() -> http.post(SHOP + "/rows", "{\"id\": \"" + id + "\"}"))
        .get("change")
        .asLong();
  }

  private static void compact(Http http) {
    var _ = untilDone(() -> http.post(SHOP + "/compact", ""));
    Eventually.holds(
        () -> assertThat(http.get(SHOP).ok().get("state").asString()).isEqualTo("settled"));
  }

  private static JsonNode untilDone(Supplier<Http.Reply> call) {
    var replies = new ArrayList<JsonNode>();
    Eventually.holds(() -> replies.add(call.get().ok()));
    return replies.getLast();
  }

  private static void awaitArchive(Http http) {
    Eventually.holds(
        () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
  }

  private static void awaitRows(LocalCluster cluster, String... ids) {
    for (LocalProcess node : cluster.nodes()) {
      Eventually.holds(
          () ->
              assertThat(
                      new Http(node.url())
                          .post(SHOP + "/search", "{}")
                          .ok()
                          .get("hits")
                          .findValuesAsString("id"))
                  .containsOnly(ids));
    }
  }
}
