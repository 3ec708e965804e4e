package dev.tidemark.e2e;

import static dev.tidemark.e2e.Revised.COLLECTIONS;
import static dev.tidemark.e2e.Revised.assertAllAt;
import static dev.tidemark.e2e.Revised.path;
import static dev.tidemark.e2e.Revised.read;
import static dev.tidemark.e2e.Revised.rows;
import static dev.tidemark.e2e.Revised.save;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * No spare copy of a write lands in a collection that was dropped and created again, and the token
 * that sees to it refuses no new write. Epochs have their usual length, so none closes to hide a
 * copy.
 */
class RecreatedCollectionTest {
  private static LocalCluster cluster;
  private static Http healthy;

  @BeforeAll
  static void start() {
    cluster =
        Clusters.named("recreated-collection")
            .cells(2)
            .nodes(2)
            .workers(2)
            .faultHooks(true)
            .start();
    healthy = http("n1");
    Revised.createCollections(healthy);
  }

  @BeforeEach
  void recover() {
    Revised.awaitHealth(cluster);
  }

  @AfterEach
  void wakeAll() {
    cluster.processes().forEach(LocalProcess::resume);
  }

  @AfterEach
  void mendLinks() {
    cluster.process("n2").setFaults(FaultPlan.NONE);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSpareCopyInAPausedWorker() throws IOException {
    Backlog.untilCaught(
        cluster,
        Revised.byWorkers(
            healthy,
            suffix ->
                aSpareCopyIn(
                    "w1", "w2", http("n2"), suffix, RecreatedCollectionTest::refusedByWorkers)));
  }

  @Test
  void aSpareCopyThatAnotherCellForwardedToAPausedNode() throws IOException {
    Backlog.untilCaught(
        cluster,
        suffix ->
            aSpareCopyIn(
                "n2", "n1", http("cell2-n1"), suffix, RecreatedCollectionTest::refusedEntries));
  }

  /** Nobody calls these off or hangs up, so nothing but their token can stop them. */
  @Test
  void copiesWhoseProxyStillWaits() {
    List<Revised> rows = rows("proxied", http("n2"));
    String token =
        write(rows.getFirst(), healthy, "none").json().requiredAt("/error/write_token").asString();
    cluster.process("n2").pause();
    var replies = Revised.startEach(rows, row -> write(row, http("n2"), token));
    Backlog.awaitClientsWrites(cluster.process("n2"), rows.size());
    recreate(rows);
    wakeAll();

    assertThat(replies.stream().map(reply -> reply.join().status())).isSubsetOf(412, 503);
    Revised.awaitHealth(cluster);
    assertThat(rows)
        .allSatisfy(row -> assertThat(write(row, healthy, token).status()).isEqualTo(412));
    assertAllAt(2, rows, healthy);
  }

  private static Http.Reply write(Revised row, Http through, String token) {
    return through.post(
        path(row.collection()) + "/rows",
        row.body(1),
        Headers.IDEMPOTENCY_KEY,
        row.key(1),
        Headers.WRITE_TOKEN,
        token);
  }

  private static void recreate(List<Revised> rows) {
    COLLECTIONS.forEach(name -> healthy.call("DELETE", path(name), "").ok());
    Revised.createCollections(healthy);
    save(rows, healthy, 2);
  }

  /** So many that the node is still reading them when a worker has turned the first one back. */
  @Test
  void attemptsThatTheJavaClientAbandonedInAPausedNode() {
    List<Revised> rows = rows("abandoned", http("n2"), 40);
    List<String> urls = List.of(http("n2").node().toString(), healthy.node().toString());
    try (var client = TidemarkClient.builder(urls).timeout(Eventually.LIMIT).build()) {
      // Without tokens from earlier replies, the attempts in the paused node would only ask for
      // one.
      COLLECTIONS.forEach(name -> client.write(name, new Batch().delete("none")));
      double before = refusedByN2();
      cluster.process("n2").pause();
      rows.stream()
          .map(row -> client.writeAsync(row.collection(), row.body(1).getBytes(UTF_8), row.key(1)))
          .toList()
          .forEach(CompletableFuture::join);
      recreateAndWakeN2(rows, before);
    }
  }

  /** As a released client leaves them, which sends no token. */
  @Test
  void attemptsWithoutATokenWhoseCallersHaveHungUp() throws IOException {
    List<Revised> rows = rows("hung-up", http("n2"), 40);
    double before = refusedByN2();
    cluster.process("n2").pause();
    for (Revised row : rows) {
      http("n2").sendAndHangUp("POST", path(row.collection()) + "/rows", row.body(1));
    }
    recreateAndWakeN2(rows, before);
  }

  @Test
  void commandsWhoseCallersHaveHungUpUndoNothing() throws IOException {
    String kept = path("kept");
    String gone = path("gone");
    SetUp.run(() -> healthy.put(kept, Revised.DEFINITION).ok());
    double before = refusedCommands();
    cluster.process("n2").pause();
    http("n2").sendAndHangUp("DELETE", kept, "");
    http("n2").sendAndHangUp("PUT", kept + "/copies", "{\"copies\": 1}");
    http("n2").sendAndHangUp("PUT", gone, Revised.DEFINITION);
    http("n2").sendAndHangUp("PUT", "/v1/nodes/n1/drain", "");
    healthy.call("DELETE", kept, "").ok();
    read(() -> healthy.put(kept, Revised.DEFINITION));
    read(() -> healthy.put(gone, Revised.DEFINITION));
    healthy.call("DELETE", gone, "").ok();
    read(() -> healthy.call("DELETE", "/v1/nodes/n1/drain", ""));
    wakeAll();

    Eventually.holds(() -> assertThat(refusedCommands()).isEqualTo(before + 4));
    assertThat(healthy.get(kept).ok().path("copies").asInt()).isEqualTo(2);
    assertThat(healthy.get(gone).status()).isEqualTo(404);
    assertThat(healthy.get("/v1/nodes").body()).doesNotContain("\"draining\":true");
    healthy.call("DELETE", kept, "").ok();
  }

  @Test
  void aKeyIsNewAtOnceThroughEveryNode() {
    String path = path("again");
    var row = new Revised("again", "row");
    for (LocalProcess node : cluster.nodes()) {
      var through = new Http(node.url());
      for (Http admin : List.of(through, healthy)) {
        admin.put(path, Revised.DEFINITION).ok();
        Http.Reply reply = row.write(through, 1);
        assertThat(reply.status()).as("%s: %s", node, reply.body()).isEqualTo(200);
        assertAllAt(1, List.of(row), through);
        admin.call("DELETE", path, "").ok();
      }
    }
  }

  @Test
  void aNodeTakesAWriteAsSoonAsItIsReady() {
    for (String node : List.of("n2", "cell2-n1")) {
      cluster.process(node).restart();
      Http.Reply reply = new Revised(COLLECTIONS.getFirst(), node).write(http(node), 1);
      assertThat(reply.status()).as("%s: %s", node, reply.body()).isEqualTo(200);
    }
  }

  /**
   * Saves revision 1 around a paused process, so that a spare copy stays in it. A node that has
   * noticed the pause takes the {@code detour}, so that is paused too until a copy has arrived.
   * Copies are counted then, since the news of their seals would later pass for more.
   */
  private boolean aSpareCopyIn(
      String paused, String detour, Http through, String suffix, DoubleSupplier refused) {
    List<Revised> rows = rows("in-" + paused + suffix, through);
    Revised.awaitHealth(cluster);
    double before = refused.getAsDouble();
    cluster.process(paused).pause();
    cluster.process(detour).pause();
    var replies = Revised.startEach(rows, row -> read(() -> row.write(through, 1)));
    LocalProcess holder = cluster.process(paused);
    long copies = Backlog.awaitRelayedWrites(holder, 1) ? Backlog.allRelayedWritesIn(holder) : 0;
    if (copies > 0 && holder.role() == Role.WORKER) {
      Backlog.loseCallOffs(cluster.process("n2"), holder);
    }
    cluster.process(detour).resume();
    replies.forEach(CompletableFuture::join);
    if (copies > 0) {
      recreateAndWake(rows, paused, copies, () -> refused.getAsDouble() - before);
    }
    return copies > 0;
  }

  /** The node itself turns back a write whose caller has hung up, so no worker counts it. */
  private void recreateAndWakeN2(List<Revised> rows, double before) {
    long copies = Backlog.clientsWritesIn(cluster.process("n2"));
    recreateAndWake(rows, "n2", copies, () -> refusedByN2() - before);
  }

  private void recreateAndWake(
      List<Revised> rows, String paused, long copies, DoubleSupplier refused) {
    assertThat(copies).as("spare copies in %s", paused).isPositive();
    recreate(rows);
    wakeAll();
    Revised.awaitHealth(cluster);
    Eventually.holds(
        () -> {
          assertThat(refused.getAsDouble()).isGreaterThanOrEqualTo((double) copies);
          assertThat(Backlog.clientsWritesIn(cluster.process(paused))).isZero();
          assertThat(Backlog.relayedWritesIn(cluster.process(paused))).isZero();
          assertThat(Backlog.sum(workers(), "tidemark_worker_writes ")).isZero();
        });
    assertAllAt(2, rows, healthy);
  }

  /** A node that has not written the collection lately asks for its definition first. */
  private static double refusedEntries() {
    return Stream.of("Append", "Admit")
        .mapToDouble(
            call ->
                Backlog.sum(
                    cluster.processes(Role.COORDINATOR),
                    "tidemark_coordinator_refusals_total{call=\"" + call + "\""))
        .sum();
  }

  private static double refusedByWorkers() {
    String ended = "tidemark_worker_write_seconds_count";
    return Backlog.sum(workers(), ended) - Backlog.sum(workers(), ended + "{outcome=\"saved\"");
  }

  private static double refusedByN2() {
    return Backlog.sum(List.of(cluster.process("n2")), "tidemark_refusals_total{call=\"write\"");
  }

  private static double refusedCommands() {
    return Stream.of("drop", "set_copies", "create", "drain")
        .mapToDouble(
            call ->
                Backlog.sum(
                    List.of(cluster.process("n2")),
                    "tidemark_refusals_total{call=\"" + call + "\""))
        .sum();
  }

  private static List<LocalProcess> workers() {
    return cluster.processes(Role.WORKER);
  }

  private static Http http(String node) {
    return new Http(cluster.process(node).url());
  }
}
