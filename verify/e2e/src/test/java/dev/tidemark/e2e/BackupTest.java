package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final String SHOP = Writer.COLLECTION;

  @TempDir Path backup;

  private static LocalCluster start(String name) {
    String store = Clusters.emptyDir(name).resolve("objects").toString();
    return Clusters.named(name).nodes(2).store(store).start();
  }

  private static Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c2").address(),
            "--store=" + cluster.dir().resolve("objects")));
  }

  @Test
  void checkpointsAndDraftsAreRestored() {
    var rows = new Batch();
    IntStream.range(0, 5_000)
        .forEach(n -> rows.put("r" + n, Map.of("title", "a kettle of model " + n)));
    long published;
    try (LocalCluster old = start("checkpointed");
        var writer = new Writer(old)) {
      Admin admin = writer.client.admin();
      writer.client.write(SHOP, rows);
      admin.createDraft(SHOP, "kept", DraftRequest.CURRENT.withShards(3));
      admin.createDraft(SHOP, "none", DraftRequest.EMPTY);
      published = admin.publish(SHOP, "none", new PublishRequest(null, 0.0));
      Eventually.settled(writer.client, SHOP);
      assertThat(cli(old).ok("backup", backup)).startsWith("Backed up 1 collection ");
    }

    try (LocalCluster fresh = start("checkpoint-restored");
        TidemarkClient client = Writer.clientOf(fresh)) {
      cli(fresh).ok("restore", backup);
      assertThat(client.admin().checkpoints(SHOP).checkpoints().getFirst().expiresInMs())
          .isGreaterThan(TimeUnit.HOURS.toMillis(23));
      long back = client.admin().rollback(SHOP, "before-" + published);
      assertThat(client.search(SHOP, Writer.everyRow().minChange(back).build()).total())
          .isEqualTo(5_000);
      var checked = new PublishRequest(client.admin().status(SHOP + "/kept").saved(), null);
      long again = client.admin().publish(SHOP, "kept", checked.discardingChanges());
      assertThat(client.search(SHOP, Writer.everyRow().minChange(again).build()).total())
          .isEqualTo(5_000);
    }
  }

  @Test
  void aBackupTakenUnderWritesAndCompactionFillsANewClusterWhoseVersionsStillRise() {
    int savedBefore;
    SearchResponse lastSeen;
    long lastTerm;
    try (LocalCluster old = start("backed-up");
        var writer = new Writer(old)) {
      writer.client.write(SHOP, new Batch().delete("gone", 10));
      writer.client.admin().compact(SHOP);
      Eventually.settled(writer.client, SHOP);
      var done = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (!done.get()) {
                  writer.write();
                  writer.client.admin().compact(SHOP);
                }
              },
              Thread::startVirtualThread);
      Eventually.holds(() -> assertThat(writer.rows()).isGreaterThan(30));
      cli(old).ok("backup", backup);
      savedBefore = writer.rows();
      assertThat(cli(old).ok("backup", backup)).startsWith("Backed up 1 collection as of");
      done.set(true);
      load.join();
      lastSeen = writer.writeAndFindAll();
      lastTerm = writer.client.admin().cluster().term();
      assertThat(cli(old).fails("restore", backup)).contains("needs a new one");
    }

    try (LocalCluster fresh = start("restored");
        TidemarkClient client = Writer.clientOf(fresh)) {
      assertThat(cli(fresh).fails("backup", backup)).contains("backup of another cluster");
      assertThat(cli(fresh).ok("restore", backup)).startsWith("Restored 1 collection");
      long change = client.write(SHOP, new Batch().put("new", Map.of("title", "toaster")));
      var request = Writer.everyRow().minVersion(lastSeen.version()).minChange(change).build();
      SearchResponse restored = client.search(SHOP, request);

      assertThat(restored.total()).isBetween((long) savedBefore, lastSeen.total() - 1);
      assertThat(restored.version()).isGreaterThan(lastSeen.version());
      assertThat(change).isGreaterThan(lastSeen.through());
      assertThat(client.admin().cluster().term()).isGreaterThan(lastTerm);

      var lost = Writer.everyRow().minChange(lastSeen.through()).build();
      assertThatThrownBy(() -> client.search(SHOP, lost)).hasMessageContaining("is lost");

      // A feed that is replayed does not bring a deleted row back.
      long replayed = client.write(SHOP, new Batch().put("gone", 5, Map.of("title", "toaster")));
      var gone = SearchRequest.builder().ids(List.of("gone")).minChange(replayed).build();
      assertThat(client.search(SHOP, gone).hits()).isEmpty();

      // A later seal wins over a restored row, through a compaction and a restart.
      change = client.write(SHOP, new Batch().delete("r1"));
      client.admin().compact(SHOP);
      client.search(SHOP, Writer.everyRow().minChange(change).build());
      fresh.killAll();
      fresh.startAll();
      assertThat(client.search(SHOP, request).total()).isEqualTo(restored.total() - 1);
      assertThat(cli(fresh).ok("backup", backup)).startsWith("Backed up 1 collection");
    }
  }
}
