package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Trees;
import dev.tidemark.model.status.CheckpointList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Serves a backup that 0.3.0 wrote. Each of its two collections was rolled back, published into and
 * patched, and has checkpoints and drafts, with seals and patches that were still in the log.
 * Beside each is an opaque one, whose compaction and swap waited while it got a checkpoint and a
 * draft. {@code StoredFormatsTest} checks that the same cluster's data directory holds the same.
 */
class UpgradeTest {
  private static final Path BACKUP =
      Path.of("../../server/coordinator/src/test/samples/format-2/backup");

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
    assertThatThrownBy(() -> admin.publish(name, "wider", PublishRequest.DEFAULTS))
        .hasMessageContaining("from before 0.4.0");
    PublishRequest asItIs = PublishRequest.DEFAULTS.discardingChanges();
    assertThat(rows(client, name, admin.publish(name, "wider", asItIs)))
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
