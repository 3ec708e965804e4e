package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What reads a collection while its newest rows are only in the tail. Each collection is large
 * enough that a few writes start no flush.
 */
class TailTest {
  private static final int ROWS = 8_000;
  private static LocalCluster cluster;
  private static Http http;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("tail").nodes(2).faultHooks(true).start();
    http = new Http(cluster.url());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachNodeReadsEachWriteWhetherOrNotItHasTimeToBuildAhead(boolean busy) {
    var plan = new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("busy", busy ? 1.0 : 0.0));
    cluster.nodes().forEach(node -> node.setFaults(plan));
    String path = fill("busy-" + busy);
    for (int rev = 1; rev <= 20; rev++) {
      long change =
          write(
              path,
              row(0, rev)
                  + "{\"id\": \"1\", \"_patch\": true, \"rev\": %d}\n".formatted(rev)
                  + delete(ROWS - rev));
      for (LocalProcess node : cluster.nodes()) {
        var through = new Http(node.url());
        assertThat(revisions(through, path, change)).containsExactly(rev, rev, 0);
        assertThat(search(through, path, change, "\"limit\": 0").path("total").asInt())
            .isEqualTo(ROWS - rev);
      }
    }
    assertThat(Backlog.sum(cluster.processes(Role.COORDINATOR), "tidemark_coordinator_tail_bytes"))
        .isPositive();
    String saved = "tidemark_worker_write_seconds_count{outcome=\"saved\"";
    assertThat(Backlog.sum(cluster.processes(Role.COORDINATOR), saved)).isGreaterThanOrEqualTo(19);
  }

  @Test
  void aPinnedCursorKeepsItsLengthThroughAFlush() {
    String path = fill("pinned");
    String page = "\"ids\": [\"0\", \"1\", \"2\"], \"limit\": 1, \"pin\": true";
    JsonNode first = search(http, path, write(path, row(1, 1)), page);
    long later = write(path, row(1, 2));
    http.post(path + "/compact", "").ok();
    try (var client = Clusters.client(cluster)) {
      Eventually.settled(client, "pinned");
    }
    assertThat(revisions(http, path, later)).containsExactly(0, 2, 0);

    JsonNode second =
        http.post(path + "/search", "{" + page + ", \"cursor\": " + first.path("cursor") + "}")
            .ok();
    assertThat(second.at("/hits/0/row/rev").asInt()).isEqualTo(1);
    assertThat(second.path("version")).isEqualTo(first.path("version"));
  }

  @Test
  void aCheckpointHasTheEntriesBeforeItAndNoneAfter() {
    String path = fill("undone");
    revisions(http, path, write(path, row(0, 1)));
    http.put(path + "/checkpoints/before", "").ok();
    write(path, row(0, 2) + delete(1));
    http.post(path + "/rollback", "{\"checkpoint\": \"before\"}").ok();

    assertThat(revisions(http, path, write(path, row(2, 3)))).containsExactly(1, 0, 3);
  }

  @Test
  void aBulkWriteTakesItsPlaceAmongEntries() {
    String path = fill("mixed");
    write(path, row(0, 1) + delete(1));
    write(path, allAt(2));

    assertThat(revisions(http, path, write(path, row(2, 3)))).containsExactly(2, 2, 3);
  }

  @Test
  void writesOfAClientAndThoseWithoutAKeyLeaveFewReceipts() {
    String path = fill("numbered");
    List<LocalProcess> member = cluster.processes(Role.COORDINATOR).subList(0, 1);
    double before = Backlog.sum(member, "tidemark_coordinator_receipts");
    try (var client = Clusters.client(cluster)) {
      for (int rev = 0; rev < 100; rev++) {
        write(path, row(0, rev));
        client.write("numbered", new Batch().put("1", Map.of("rev", rev)));
      }
    }
    assertThat(Backlog.sum(member, "tidemark_coordinator_receipts") - before).isLessThan(80);
  }

  private static String fill(String name) {
    String path = Revised.path(name);
    SetUp.run(() -> http.put(path, "{\"shards\": 4, \"fields\": {\"rev\": \"long\"}}").ok());
    write(path, allAt(0));
    return path;
  }

  private static String allAt(int rev) {
    return IntStream.range(0, ROWS).mapToObj(id -> row(id, rev)).collect(Collectors.joining());
  }

  private static String row(int id, int rev) {
    return "{\"id\": \"%d\", \"rev\": %d}\n".formatted(id, rev);
  }

  private static String delete(int id) {
    return "{\"id\": \"%d\", \"_delete\": true}\n".formatted(id);
  }

  private static long write(String path, String lines) {
    return http.post(path + "/rows", lines).ok().path("change").asLong();
  }

  private static JsonNode search(Http through, String path, long change, String keys) {
    return through
        .post(
            path + "/search",
            "{\"min_change\": %d, \"timeout_ms\": 30000, %s}".formatted(change, keys))
        .ok();
  }

  /** Those of the first three rows. */
  private static List<Integer> revisions(Http through, String path, long change) {
    return search(through, path, change, "\"ids\": [\"0\", \"1\", \"2\"]")
        .path("hits")
        .valueStream()
        .map(hit -> hit.at("/row/rev").asInt())
        .toList();
  }
}
