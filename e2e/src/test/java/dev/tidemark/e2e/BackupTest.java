package dev.tidemark.e2e;

import java.util.Map;
import org.junit.jupiter.api.Test;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.SearchResponse;
import dev.tidemark.cli.Main;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final String SHOP = Writer.COLLECTION;

  @TempDir Path dir;

  private LocalCluster start(String name) {
    return LocalCluster.in(dir.resolve(name)).nodes(2).store(storeOf(dir.resolve(name))).start();
  }

  private static String storeOf(Path cluster) {
    return cluster + "-store";
  }

  private String run(String command, LocalCluster cluster, int exitCode) {
    var text = new StringWriter();
    var out = new PrintWriter(text);
    int code =
        Main.run(
            out,
            out,
            command,
            dir.resolve("backup").toString(),
            "--coordinators=" + cluster.process("c2").address(),
            "--store=" + storeOf(cluster.dir()));
    assertThat(code).as(text.toString()).isEqualTo(exitCode);
    return text.toString();
  }

  @Test
  void aBackupTakenUnderWritesAndCompactionFillsANewClusterWhoseVersionsStillRise() {
    int savedBefore;
    SearchResponse lastSeen;
    long lastTerm;
    try (LocalCluster old = start("old");
        var writer = new Writer(old)) {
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
      await().atMost(Duration.ofMinutes(1)).until(() -> writer.rows() > 30);
      run("backup", old, 0);
      savedBefore = writer.rows();
      assertThat(run("backup", old, 0)).startsWith("Backed up 1 collection as of");
      done.set(true);
      load.join();
      lastSeen = writer.writeAndFindAll();
      lastTerm = writer.client.admin().cluster().term();
      assertThat(run("restore", old, 1)).contains("needs a new one");
    }

    try (LocalCluster fresh = start("new");
        TidemarkClient client = Writer.clientOf(fresh)) {
      assertThat(run("restore", fresh, 0)).startsWith("Restored 1 collection");
      long change = client.write(SHOP, new Batch().put("new", Map.of("title", "toaster")));
      var request = Writer.everyRow().minVersion(lastSeen.version()).minChange(change).build();
      SearchResponse restored = client.search(SHOP, request);

      assertThat(restored.total()).isBetween((long) savedBefore, lastSeen.total() - 1);
      assertThat(restored.version()).isGreaterThan(lastSeen.version());
      assertThat(change).isGreaterThan(lastSeen.through());
      assertThat(client.admin().cluster().term()).isGreaterThan(lastTerm);

      // A later seal wins over a restored row, through a compaction and a restart.
      change = client.write(SHOP, new Batch().delete("r1"));
      client.admin().compact(SHOP);
      client.search(SHOP, Writer.everyRow().minChange(change).build());
      fresh.killAll();
      fresh.startAll();
      assertThat(client.search(SHOP, request).total()).isEqualTo(restored.total() - 1);
    }
  }
}
