package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rows that were acknowledged from the log survive without the store. The workers cannot reach it,
 * so no flush can put them there, and the nodes' disks are wiped.
 */
class TailOutageTest {
  private static final String SHOP = Writer.COLLECTION;
  private static final FaultPlan NO_STORE =
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());

  /** The most that one tail may have: a sixteenth of the heap. */
  private static final double BOUND = 16 << 20;

  @TempDir Path scratch;

  /** Frequent snapshots, so that some rows come back from one and some from the log after it. */
  private static LocalCluster start(String name) {
    return Clusters.named(name)
        .nodes(2)
        .memory(1L << 30)
        .store(Clusters.emptyDir(name).resolve("objects").toString())
        .faultHooks(true)
        .jvmFlags(Role.COORDINATOR, "-Xmx256m")
        .arguments(Role.COORDINATOR, "--snapshot-every=20")
        .start();
  }

  private static void cutOffTheStore(LocalCluster cluster, boolean drafted) {
    if (drafted) {
      Revised.openDraft(new Http(cluster.url()), Revised.path(SHOP));
    }
    for (LocalProcess worker : cluster.processes(Role.WORKER)) {
      worker.setFaults(NO_STORE);

      worker.kill();
      worker.start(); // It reads the faults before it does anything else.
    }
  }

  /** A worker without a store never says that it is ready. */
  private static void startAll(LocalCluster cluster) {
    cluster.processes().forEach(LocalProcess::start);
    cluster.nodes().forEach(LocalProcess::awaitReady);
  }

  private static void write(Writer writer, int rows) {
    IntStream.range(0, rows).forEach(_ -> writer.write());
  }

  private static double bytesInLog(LocalCluster cluster) {
    return Backlog.sum(List.of(cluster.process("c1")), "tidemark_coordinator_tail_bytes");
  }

  private static void assertOnlyTheLogHasThem(Writer writer) {
    writer.writeAndFindAll();
    assertThat(writer.client.admin().status(SHOP).segments()).isZero();
  }

  @ParameterizedTest(name = "beside a draft: {0}")
  @ValueSource(booleans = {false, true})
  void theyOutliveEveryProcessAndAnOldOrEmptyCoordinatorDisk(boolean drafted) throws Exception {
    try (LocalCluster cluster = start("logged-disks");
        var writer = new Writer(cluster)) {
      cutOffTheStore(cluster, drafted);
      write(writer, 5);
      LocalProcess old = cluster.process("c1");
      old.pause();
      old.saveDisk(scratch.resolve("old"));
      old.resume();
      write(writer, 40);

      cluster.killAll();
      cluster.nodes().forEach(LocalProcess::wipe);
      old.restoreDisk(scratch.resolve("old"));
      startAll(cluster);
      assertOnlyTheLogHasThem(writer);

      // Each in turn, so that in the end every copy of the rows has come by snapshot.
      for (LocalProcess coordinator : cluster.processes(Role.COORDINATOR)) {
        coordinator.wipe();
        coordinator.start();
        coordinator.awaitReady();
        writer.write();
      }
      cluster.killAll();
      cluster.nodes().forEach(LocalProcess::wipe);
      startAll(cluster);
      assertOnlyTheLogHasThem(writer);
    }
  }

  @ParameterizedTest(name = "beside a draft: {0}")
  @ValueSource(booleans = {false, true})
  void aBackupHasThemAndPastTheBoundWritersWaitForTheStore(boolean drafted) {
    String backup = scratch.resolve("backup").toString();
    try (LocalCluster cluster = start("logged-outage");
        var writer = new Writer(cluster)) {
      cutOffTheStore(cluster, drafted);
      write(writer, 10);
      assertOnlyTheLogHasThem(writer);
      cli(cluster).ok("backup", backup);
      assertThat(
              new Http(cluster.url()).get(Revised.path(SHOP) + "/versions/saved/pieces").status())
          .as("a listing that would lack them")
          .isEqualTo(503);

      var http = new Http(cluster.url());
      int padded = 0;
      String rows = "/v1/collections/" + SHOP + "/rows";
      Http.Reply reply = http.post(rows, padding(padded));
      while (reply.status() == 200) {
        assertThat(++padded).as("writes that were taken").isLessThan(1_000);
        // A write behind several that are not served yet could be refused for that alone.
        writer.client.search(
            SHOP, Writer.everyRow().minChange(reply.json().path("change").asLong()).build());
        reply = http.post(rows, padding(padded));
      }
      assertThat(reply.json().at("/error/retryable").asBoolean()).as(reply.body()).isTrue();

      assertThat(bytesInLog(cluster)).as(reply.body()).isBetween(BOUND * 0.8, BOUND);

      cluster.processes(Role.WORKER).forEach(worker -> worker.setFaults(FaultPlan.NONE));
      Eventually.holds(() -> assertThat(bytesInLog(cluster)).isLessThan(1 << 20));
      writer.writeAndFindAll();
      var all = SearchRequest.builder().build();
      assertThat(writer.client.search(SHOP, all).total()).isEqualTo(writer.rows() + padded);
    }
    try (LocalCluster fresh = start("logged-restored");
        TidemarkClient client = Writer.clientOf(fresh)) {
      cli(fresh).ok("restore", backup);
      Eventually.holds(
          () -> assertThat(client.search(SHOP, Writer.everyRow().build()).total()).isEqualTo(11));
    }
  }

  @Test
  void aNodeThatATailHasFilledServesAllThatWasAcknowledged() {
    try (LocalCluster cluster = Clusters.named("tail-full").nodes(1).memory(16 << 20).start();
        var writer = new Writer(cluster)) {
      var http = new Http(cluster.url());
      String rows = Revised.path(SHOP) + "/rows";
      cluster.process("w1").kill();
      int padded = 0;
      while (Backlog.sum(cluster.nodes(), "tidemark_resident_bytes") < 10 << 20) {
        String row = padding(padded++);
        writer.client.search(
            SHOP,
            Writer.everyRow()
                .minChange(Revised.read(() -> http.post(rows, row)).path("change").asLong())
                .build());
      }

      // A seal now overtakes a tail for which the node has no room twice.
      cluster.process("w1").start();
      String large = "{\"id\": \"large\"}" + " ".repeat(Call.Append.MAX_BYTES);
      long change = Revised.read(() -> http.post(rows, large)).path("change").asLong();

      assertThat(
              writer.client.search(SHOP, SearchRequest.builder().minChange(change).build()).total())
          .isEqualTo(padded + 1);
      Eventually.holds(
          () ->
              assertThat(
                      Backlog.sum(
                          cluster.processes(Role.COORDINATOR), "tidemark_coordinator_tail_bytes"))
                  .isZero());
    }
  }

  /** A row of about 40 KB that does not compress. */
  private static String padding(int row) {
    String words =
        new Random(row).longs(2_400).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
    return "{\"id\": \"pad%d\", \"title\": \"%s\"}".formatted(row, words);
  }

  private static Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c2").address(),
            "--store=" + cluster.dir().resolve("objects")));
  }
}
