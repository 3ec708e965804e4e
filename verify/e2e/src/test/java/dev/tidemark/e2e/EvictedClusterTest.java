package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose backup is restored into its own store. Its small writes need no store. */
@Tag("slow")
class EvictedClusterTest {
  private static final String SHOP = "/v1/collections/shop";

  @TempDir Path temp;

  private Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c1").address(),
            "--store=" + temp.resolve("store")));
  }

  private LocalCluster start(String name) {
    return Clusters.named(name).nodes(1).store(temp.resolve("store").toString()).start();
  }

  @Test
  void itIsNotReplacedWhileItRunsAndAcknowledgesNothingWhenItStartsAgain() throws IOException {
    Path backup = temp.resolve("backup");
    try (LocalCluster old = start("evicted")) {
      var http = new Http(old.url());
      http.put(SHOP, "{\"fields\": {}}").ok();
      http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok();
      cli(old).ok("backup", backup);
      old.processes(Role.WORKER).forEach(LocalProcess::kill);
      try (Stream<Path> claims = Files.list(temp.resolve("store/clusters"))) {
        Files.delete(claims.findAny().orElseThrow());
      }
      try (LocalCluster heir = start("evicting")) {
        assertThat(cli(heir).fails("restore", backup)).contains("not known to be stopped");
        old.killAll();
        cli(heir).ok("restore", backup);
      }

      old.processes().forEach(LocalProcess::start);
      Eventually.holds(() -> assertThatCode(() -> http.get("/healthz")).doesNotThrowAnyException());
      Eventually.holds(() -> assertThat(http.get("/readyz").body()).contains("another cluster"));
      assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status()).isEqualTo(503);
    }
  }
}
