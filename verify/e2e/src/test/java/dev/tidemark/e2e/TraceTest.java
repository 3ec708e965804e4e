package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.wire.FaultPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each delay is far longer than a write takes, so that its stage is the longest on any machine. */
class TraceTest {
  private static final long DELAY_MS = 1_000;
  private static final int BULK_ROWS = 5_000;

  private static LocalCluster cluster;
  private static TidemarkClient client;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("trace").nodes(2).faultHooks(true).start();
    client = Clusters.client(cluster);
    client
        .admin()
        .create("shop", CreateRequest.of(4, 2, List.of(Field.of("title", FieldType.TEXT))));
    trace(BULK_ROWS);
    trace(1);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  private static ChangeTrace trace(int rows) {
    return trace(client, "shop", rows);
  }

  private static ChangeTrace trace(TidemarkClient writer, String name, int rows) {
    var batch = new Batch();
    IntStream.range(0, rows)
        .forEach(_ -> batch.put(UUID.randomUUID().toString(), Map.of("title", "oak")));
    long change = writer.write(name, batch);
    Eventually.holds(() -> assertThat(client.admin().trace(name, change).served()).isTrue());
    ChangeTrace trace = client.admin().trace(name, change);
    assertThat(trace.stages().stream().mapToDouble(ChangeTrace.Span::ms).sum())
        .isCloseTo(trace.totalMs(), within(0.01));
    return trace;
  }

  private static ChangeTrace traceUnder(FaultPlan plan, Role role, int rows) {
    try {
      Eventually.suffer(cluster.processes(role), plan);
      return trace(rows);
    } finally {
      Eventually.suffer(cluster.processes(role), FaultPlan.NONE);
    }
  }

  private static FaultPlan plan(Map<String, Long> delays, String store, Map<String, Double> knobs) {
    return new FaultPlan(Set.of(), Set.of(), delays, 0, store, knobs);
  }

  private static String longest(ChangeTrace trace, String... except) {
    ChangeTrace.Span span =
        trace.stages().stream()
            .filter(each -> !List.of(except).contains(each.stage().label()))
            .max(Comparator.comparingDouble(ChangeTrace.Span::ms))
            .orElseThrow();
    return span.stage().label() + " " + span.process();
  }

  @Test
  void aSlowUploadIsNamedEverywhere() {
    ChangeTrace trace =
        traceUnder(plan(Map.of(), "p50_ms=" + DELAY_MS, Map.of()), Role.WORKER, BULK_ROWS);
    assertThat(longest(trace)).as("%s", trace).isEqualTo("upload w1");
    assertThat(Cli.of(cluster).ok("explain", "shop", "--change", trace.change()))
        .containsPattern("upload +w1");
    assertThat(client.admin().slowChanges())
        .extracting(ChangeTrace::change)
        .contains(trace.change());
    assertThat(client.admin().status("shop").recentFreshness().maxMs())
        .isGreaterThanOrEqualTo(trace.totalMs());
    assertThat(client.admin().cluster().recentFreshness().maxMs())
        .isGreaterThanOrEqualTo(trace.totalMs());
  }

  @Test
  void aSlowLogIsCommit() {
    ChangeTrace trace =
        traceUnder(plan(Map.of(), "", Map.of("log_sync_ms", DELAY_MS / 2.0)), Role.COORDINATOR, 1);
    assertThat(longest(trace)).as("%s", trace).startsWith("commit ");
  }

  /** If the store's stamp is due, the upload waits as long for the nodes' answers about it. */
  @Test
  void aSlowWayToTheWorkerIsNetwork() {
    cluster.nodes().forEach(TraceTest::showAQuickWayToTheWorker);

    ChangeTrace trace =
        traceUnder(plan(Map.of("w1", DELAY_MS), "", Map.of()), Role.NODE, BULK_ROWS);
    assertThat(longest(trace, "upload")).as("%s", trace).isEqualTo("network w1");
    assertThat(trace.stages())
        .anyMatch(span -> span.stage().label().equals("network") && span.ms() >= 0.9 * DELAY_MS);
  }

  /**
   * The way back counts as half of a link's quickest round trip, which must not be the slow one.
   */
  private static void showAQuickWayToTheWorker(LocalProcess node) {
    try (var through =
        TidemarkClient.builder(List.of(node.url().toString())).routeToEntries(false).build()) {
      Eventually.holds(
          () ->
              assertThat(trace(through, "shop", BULK_ROWS).stages())
                  .filteredOn(
                      span -> span.stage().label().equals("network") && span.process().equals("w1"))
                  .allMatch(span -> span.ms() <= 0.1 * DELAY_MS));
    }
  }

  /**
   * The other node has no copy, and confirms the store's stamp, without which no upload goes on.
   */
  @Test
  void aBulkSealIsServedAlthoughItsNodeCannotReadTheStore() {
    client
        .admin()
        .create("lone", CreateRequest.of(4, 1, List.of(Field.of("title", FieldType.TEXT))));
    var copies = Eventually.settled(client, "lone").placement();
    assertThat(copies).hasSize(1);
    LocalProcess holder = cluster.process(copies.getFirst().node());
    try {
      Eventually.suffer(List.of(holder), plan(Map.of(), "error=1", Map.of()));
      assertThat(trace(client, "lone", BULK_ROWS).bytes()).isGreaterThan(200_000);
      assertThat(client.admin().status("lone").placement())
          .allMatch(copy -> copy.node().equals(holder.id()));
    } finally {
      Eventually.suffer(List.of(holder), FaultPlan.NONE);
      client.admin().drop("lone");
    }
  }

  @Test
  void anUnknownChangeIsNotFound() {
    assertThatThrownBy(() -> client.admin().trace("shop", 1L << 50))
        .hasMessageContaining("no trace");
  }
}
