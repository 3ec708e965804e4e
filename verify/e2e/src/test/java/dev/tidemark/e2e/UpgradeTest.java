package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Ports;
import dev.tidemark.local.Trees;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.status.CheckpointList;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Serves a backup that 0.3.0 wrote. Each of its two collections was rolled back, published into and
 * patched, and has checkpoints and drafts, with seals and patches that were still in the log.
 * Beside each is an opaque one, whose compaction and swap waited while it got a checkpoint and a
 * draft. {@code StoredFormatsTest} checks that the same cluster's data directory holds the same.
 */
class UpgradeTest {
  private static final Path BACKUP =
      Path.of("../../server/coordinator/src/test/samples/format-2/backup");

  private static final Path SAMPLES = BACKUP.getParent().getParent();
  private static final Path FORMAT_4 = SAMPLES.resolve("format-4");
  private static final String FORMAT_4_COORDINATOR = "127.0.0.1:12000";

  private record Row(long w) {}

  @Test
  void aBackupOfFormat2IsServedWhole(@TempDir Path temp) {
    serveFormat2(Clusters.named("upgraded"), temp);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_S3", matches = ".+")
  void soItIsFromAnS3Server(@TempDir Path temp) {
    serveFormat2(Clusters.named("upgraded-s3").store(S3Test.newStore()), temp);
  }

  private static void serveFormat2(ClusterOptions options, Path temp) {
    Trees.copy(BACKUP, temp.resolve("backup"));
    try (LocalCluster cluster = options.nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      restore(cluster, temp.resolve("backup"));
      List.of("first", "second").forEach(name -> check(client, name));
    }
  }

  /** 0.4.0 wrote it, with a checkpoint, a draft, and a patch and a delete still in the log. */
  @Test
  void aBackupOfFormat3IsServedWhole(@TempDir Path temp) {
    Trees.copy(BACKUP.resolve("../../format-3/backup"), temp.resolve("backup"));
    try (LocalCluster cluster = Clusters.named("upgraded-3").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      restore(cluster, temp.resolve("backup"));
      Map<String, Long> before = Map.of("a", 1L, "b", 2L, "c", 3L);
      Eventually.holds(() -> assertThat(rows(client, "shop/copy", 0)).isEqualTo(before));
      Eventually.holds(
          () -> assertThat(rows(client, "shop", 0)).isEqualTo(Map.of("a", 10L, "c", 3L, "d", 4L)));
      assertThat(rows(client, "shop", client.admin().rollback("shop", "plain"))).isEqualTo(before);
    }
  }

  @Test
  void aBackupOfFormat4IsServedWhole(@TempDir Path temp) throws IOException {
    Trees.copy(FORMAT_4.resolve("backup"), temp.resolve("backup"));
    moveToAFreePort(temp.resolve("backup/manifest"));
    try (LocalCluster cluster = Clusters.named("upgraded-4").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      restore(cluster, temp.resolve("backup"));
      checkShops(client, "first second");
    }
  }

  @Test
  void aBackupOfFormat6IsServedWhole(@TempDir Path temp) {
    Trees.copy(SAMPLES.resolve("format-6/backup"), temp.resolve("backup"));
    try (LocalCluster cluster = Clusters.named("upgraded-6").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      restore(cluster, temp.resolve("backup"));
      checkShops(client, "first second third");
    }
  }

  /**
   * A restore dials the backup's coordinator to see that it has stopped, and another program may
   * have that port. The new one has as many digits, so every other byte stays as 0.5.0 wrote it.
   */
  private static void moveToAFreePort(Path manifest) throws IOException {
    String bytes;
    try (var in = new GZIPInputStream(Files.newInputStream(manifest))) {
      bytes = new String(in.readAllBytes(), ISO_8859_1);
    }
    assertThat(bytes).containsOnlyOnce(FORMAT_4_COORDINATOR);
    String moved = bytes.replace(FORMAT_4_COORDINATOR, "127.0.0.1:" + Ports.next(Set.of()));
    try (var out = new GZIPOutputStream(Files.newOutputStream(manifest))) {
      out.write(moved.getBytes(ISO_8859_1));
    }
  }

  /**
   * {@code record-cluster} wrote the last three, each from the one before: 367849ef, then 0.6.0.
   */
  @ParameterizedTest
  @CsvSource({
    "format-4, first second, false",
    "format-5, first, true",
    "format-5-of-0.6.0, first second, true",
    "format-6, first second third, true"
  })
  void aClusterStartsOnItsOwnDiskAndStore(String sample, String names, boolean hasTails)
      throws IOException {
    Path dir = Clusters.emptyDir("upgraded-" + sample);
    Trees.copy(SAMPLES.resolve(sample), dir);
    String address = "127.0.0.1:" + Ports.next(Set.of());
    String group = "--coordinators=" + address;
    String store = "--store=" + dir.resolve("store");
    int http = Ports.next(Set.of());
    List<Process> processes =
        List.of(
            start(dir, "coordinator", Ports.next(Set.of()), "--members=c1=" + address),
            start(dir, "worker", Ports.next(Set.of()), group, store, "--port=0"),
            start(dir, "node", http, group, store, "--port=0", "--memory=64m"));
    try (TidemarkClient client = TidemarkClient.connect("http://127.0.0.1:" + http)) {
      Eventually.holds(() -> rows(client, "first", 0));
      assertThat(client.admin().upgradeStatus().level())
          .isEqualTo(hasTails ? FeatureLevels.THIRD : FeatureLevels.SECOND);
      if (!hasTails) {
        assertThat(
                new Http(URI.create("http://127.0.0.1:" + http))
                    .post("/v1/collections/first/rows", "{\"id\":\"x\"}")
                    .body())
            .contains("tidemark upgrade finalize");
        Eventually.holds(() -> client.admin().finalizeUpgrade());
      }
      checkShops(client, names);
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  private static Process start(Path dir, String role, int http, String... flags)
      throws IOException {
    Stream<String> own =
        Stream.of(
            role,
            "--id=" + role.charAt(0) + 1,
            "--dir=" + dir.resolve(role),
            "--http-port=" + http);
    return Cli.process(dir.resolve(role + ".log"), Stream.concat(own, Stream.of(flags)).toArray())
        .start();
  }

  /**
   * Like collections, of which only the last may lie after the snapshot. Each has checkpoints and
   * drafts, and a patch, a delete and a row that are only in the log.
   */
  private static void checkShops(TidemarkClient client, String names) {
    Map<String, Long> before = Map.of("a", 1L, "b", 2L, "c", 3L);
    for (String name : names.split(" ", -1)) {
      Map.of("", Map.of("a", 10L, "c", 3L, "d", 4L), "/copy", before, "/empty", Map.of("z", 26L))
          .forEach(
              (draft, rows) ->
                  Eventually.holds(
                      () -> assertThat(rows(client, name + draft, 0)).isEqualTo(rows)));
      assertThat(client.admin().status(name).sources()).isEqualTo(Map.of("feed", 8L));
      long patched = client.write(name, new Batch().patch("d", Map.of("w", 40)));
      assertThat(rows(client, name, patched)).isEqualTo(Map.of("a", 10L, "c", 3L, "d", 40L));
      assertThat(rows(client, name, client.admin().rollback(name, "patched")))
          .isEqualTo(Map.of("a", 10L, "c", 3L));
      assertThat(rows(client, name, client.admin().rollback(name, "plain"))).isEqualTo(before);
    }
  }

  private static void restore(LocalCluster cluster, Path backup) {
    new Cli(
            List.of(
                "--coordinators=" + cluster.process("c1").address(),
                "--store=" + cluster.store("first")))
        .ok("restore", backup);
  }

  private static void check(TidemarkClient client, String name) {
    Admin admin = client.admin();
    // A restore returns before the nodes have loaded anything.
    Stream.of("", "/wider", "/copy", "/empty")
        .forEach(draft -> Eventually.holds(() -> rows(client, name + draft, 0)));
    Map<String, Long> latest = Map.of("a", 10L, "c", 30L, "d", 4L);
    assertThat(rows(client, name, 0)).isEqualTo(latest);
    assertThat(rows(client, name + "/wider", 0)).isEqualTo(latest);
    assertThat(rows(client, name + "/copy", 0))
        .isEqualTo(Map.of("a", 1L, "b", 2L, "c", 3L, "d", 4L));
    assertThat(rows(client, name + "/empty", 0)).isEqualTo(Map.of("z", 26L));
    assertThat(admin.status(name).sources()).isEqualTo(Map.of("feed", 8L));
    assertThat(admin.checkpoints(name).checkpoints())
        .extracting(CheckpointList.Entry::name)
        .hasSize(4)
        .contains("plain", "patched");

    client.write(name, new Batch().patch("d", Map.of("w", 40)));
    // Such a draft does not know whether it began before its collection's last publish.
    var checked = new PublishRequest(admin.status(name + "/wider").saved(), null);
    assertThatThrownBy(() -> admin.publish(name, "wider", checked))
        .hasMessageContaining("from before 0.4.0");
    PublishRequest asItIs = checked.discardingChanges();
    long published = admin.publish(name, "wider", asItIs);
    assertThat(rows(client, name, published)).as("it has followed no more").isEqualTo(latest);
    assertThat(rows(client, name, admin.rollback(name, "before-" + published)))
        .isEqualTo(Map.of("a", 10L, "c", 30L, "d", 40L));
    assertThat(rows(client, name, admin.rollback(name, "patched")))
        .isEqualTo(Map.of("a", 10L, "c", 3L, "d", 4L));
    assertThat(rows(client, name, admin.rollback(name, "plain")))
        .isEqualTo(Map.of("a", 1L, "b", 2L, "c", 3L));
    assertThat(admin.status(name).sources()).isEqualTo(Map.of("feed", 7L));
  }

  private static Map<String, Long> rows(TidemarkClient client, String name, long change) {
    var request = SearchRequest.builder().text("oak").minChange(change).build();
    return client.search(name, request).hits().stream()
        .collect(Collectors.toMap(hit -> hit.id(), hit -> hit.row().as(Row.class).w()));
  }
}
