package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An {@code import --replace} that is stopped ends, and its draft is the next one's to discard. */
@Tag("slow")
class StoppedReplaceTest {
  @TempDir Path dir;

  @Test
  void aSignalEndsItWhileTheClusterIsAway() throws Exception {
    try (LocalCluster cluster = Clusters.named("stopped-replace").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Cli cli = Cli.of(cluster);
      cli.ok("create", "shop", "--field=price:long", "--shards=1", "--copies=1");
      Path log = dir.resolve("log");
      Process run =
          Cli.process(
                  log,
                  "import",
                  "shop",
                  "-",
                  "--replace",
                  "--assume-complete",
                  "--url=" + cluster.url())
              .start();
      try (Writer in = run.outputWriter()) {
        in.append("id,price\na,1\n").flush();
        Eventually.holds(
            () -> assertThat(client.admin().drafts("shop")).anyMatch(draft -> draft.saved() > 0));
        cluster.nodes().getFirst().kill();

        run.toHandle().destroy();

        assertThat(run.waitFor(2, TimeUnit.MINUTES)).as("before a batch's patience ends").isTrue();
      } finally {
        run.destroyForcibly();
      }
      assertThat(log).content().contains("Nothing was replaced");

      cluster.nodes().getFirst().start();
      cluster.nodes().getFirst().awaitReady();
      cli.ok("import", "shop", Files.writeString(dir.resolve("rows"), "id\nb\n"), "--replace");
      assertThat(client.admin().drafts("shop")).isEmpty();
    }
  }
}
