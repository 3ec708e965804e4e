package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.api.Headers;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is restored beside its cluster: as a copy, and in its place. */
@Tag("slow")
class EvictedClusterTest {
  private static final String SHOP = "/v1/collections/shop";

  @TempDir Path backup;

  private static Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c1").address(),
            "--store=" + cluster.store("first")));
  }

  private static LocalCluster start(String name) {
    return ShortLease.cluster(name).nodes(1).start();
  }

  private static Http.Reply write(LocalCluster cluster, String named) {
    return new Http(cluster.url()).post(SHOP + "/rows", "{\"id\": \"a\"}", Headers.CLUSTER, named);
  }

  /** What a client that has talked to it names in its requests. */
  private static String nameOf(LocalCluster cluster) {
    return new Http(cluster.url()).get(SHOP).headers().firstValue(Headers.CLUSTER).orElseThrow();
  }

  @Test
  void onlyAReplacementTakesItsClientsAndItThenAcknowledgesNothingMore() {
    try (LocalCluster old = start("evicted")) {
      var http = new Http(old.url());
      http.put(SHOP, "{\"fields\": {}}").ok();
      String name = nameOf(old);
      write(old, name).ok();
      cli(old).ok("backup", backup);
      String oldStore = "--old-store=" + old.store("first");

      try (LocalCluster copy = start("copied")) {
        assertThat(cli(copy).fails("restore", backup, oldStore)).contains("needs --replace");
        cli(copy).ok("restore", backup);
        Eventually.holds(() -> write(copy, nameOf(copy)).ok());
        assertThat(write(copy, name).status()).isEqualTo(421);
        write(old, name).ok();
      }
      try (LocalCluster heir = start("evicting")) {
        assertThat(cli(heir).fails("restore", backup, "--replace")).contains("--old-store");
        cli(heir).ok("restore", backup, "--replace", oldStore);
        assertThat(write(old, name).status()).isEqualTo(503);
        Eventually.holds(() -> write(heir, name).ok());

        // The same backup replaces the heir, which only that one's archive shows to be kin.
        var status = new Http(heir.url());
        Eventually.holds(
            () ->
                assertThat(status.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
        try (LocalCluster next = start("evicting-again")) {
          assertThat(cli(next).fails("restore", backup, "--replace", oldStore))
              .contains("has replaced");
          cli(next).ok("restore", backup, "--replace", "--old-store=" + heir.store("first"));
          assertThat(write(heir, name).status()).isEqualTo(503);
          Eventually.holds(() -> write(next, name).ok());
        }
      }

      old.killAll();
      old.processes().forEach(LocalProcess::start);
      Eventually.holds(() -> assertThatCode(() -> http.get("/healthz")).doesNotThrowAnyException());
      Eventually.holds(() -> assertThat(http.get("/readyz").body()).contains("another cluster"));
      assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status()).isEqualTo(503);
    }
  }

  /** The other cell is down during the restore, so it vouches for the old first cell afterwards. */
  @Test
  void noCellsWordOpensAFirstCellThatWasEvicted() {
    try (LocalCluster old = ShortLease.cluster("evicted-first").cells(2).nodes(1).start()) {
      var http = new Http(old.url());
      Eventually.holds(() -> http.put(SHOP, "{\"fields\": {}, \"cell\": \"first\"}").ok());
      cli(old).ok("backup", backup);
      old.killAll();
      try (LocalCluster heir = start("evicting-first")) {
        cli(heir).ok("restore", backup, "--replace", "--old-store=" + old.store("first"));
      }

      old.processes().forEach(LocalProcess::start);
      Eventually.holds(() -> assertThatCode(() -> http.get("/healthz")).doesNotThrowAnyException());
      Eventually.holds(() -> assertThat(http.get("/readyz").body()).contains("another cluster"));
      assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status()).isEqualTo(503);
    }
  }
}
