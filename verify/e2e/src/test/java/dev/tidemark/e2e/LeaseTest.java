package dev.tidemark.e2e;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a group needs of the store before it acknowledges a row. */
@Tag("slow")
class LeaseTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final String SPARE = "/v1/collections/spare";
  private static final FaultPlan NO_STORE =
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());

  @Test
  void aLongOutageStopsWritesButNotSearchesOrDrops() throws IOException {
    try (LocalCluster cluster =
            Clusters.named("lease")
                .nodes(1)
                .faultHooks(true)
                .arguments(Role.COORDINATOR, "--store-lease=4s")
                .start();
        ObjectStore store = ObjectStore.open(cluster.dir().resolve("store").toString())) {
      var http = new Http(cluster.url());
      http.put(SHOP, "{\"fields\": {}}").ok();
      http.put(SPARE, "{\"fields\": {}}").ok();
      long change = http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok().get("change").asLong();
      String search = "{\"min_change\": %d}".formatted(change);
      http.post(SHOP + "/search", search).ok();
      Tenancy tenancy = store.tenancy();
      assertThat(tenancy.lease(tenancy.marked().getFirst())).contains(Duration.ofSeconds(4));

      setStoreFaults(cluster, NO_STORE);
      Eventually.holds(
          () -> assertThat(http.get("/v1/cluster").body()).contains("no lease from the store"));
      Http.Reply refusal = http.post(SHOP + "/rows", "{\"id\": \"refused\"}");
      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.body()).contains("no lease from the store", "--store-lease");
      assertThat(http.post(SHOP + "/search", "{}").ok().get("total").asLong()).isEqualTo(1);
      http.call("DELETE", SPARE, "").ok();

      setStoreFaults(cluster, FaultPlan.NONE);
      Eventually.holds(() -> http.post(SHOP + "/rows", "{\"id\": \"b\"}").ok());
    }
  }

  @Test
  void aGroupThatWaitsForTheStoreLosesNothingThoughAllItsDisksGoBack(@TempDir Path copies) {
    try (LocalCluster cluster =
        Clusters.named("acknowledge-store")
            .nodes(1)
            .arguments(Role.COORDINATOR, "--acknowledge=store")
            .start()) {
      var http = new Http(cluster.url());
      http.put(SHOP, "{\"fields\": {}}").ok();
      List<LocalProcess> members = cluster.processes(Role.COORDINATOR);
      members.forEach(LocalProcess::pause);
      members.forEach(each -> each.saveDisk(copies.resolve(each.id())));
      members.forEach(LocalProcess::resume);
      for (int row = 0; row < 5; row++) {
        http.post(SHOP + "/rows", "{\"id\": \"%d\"}".formatted(row)).ok();
      }
      cluster.killAll();

      members.forEach(each -> each.restoreDisk(copies.resolve(each.id())));
      cluster.processes().forEach(LocalProcess::start);
      cluster.nodes().forEach(LocalProcess::awaitReady);
      Eventually.holds(
          () ->
              assertThat(http.post(SHOP + "/search", "{}").ok().get("total").asLong())
                  .isEqualTo(5));
    }
  }

  @Test
  void theCommandsThatMoveACollectionWaitForTheArchiveToo(@TempDir Path backups)
      throws IOException {
    try (LocalCluster cluster =
        Clusters.named("acknowledge-moves")
            .nodes(1)
            .arguments(Role.COORDINATOR, "--acknowledge=store", "--store-lease=10m")
            .start()) {
      var http = new Http(cluster.url());
      Path store = cluster.dir().resolve("store");
      var cli =
          new Cli(
              List.of(
                  "--coordinators=" + cluster.process("c1").address(),
                  "--store=" + store,
                  "--collection=shop"));
      SetUp.run(() -> http.put(SHOP, "{\"fields\": {}}").ok());
      cli.ok("backup", backups.resolve("first"));
      Path archive = store.resolve("archive");
      Path aside = Files.move(archive, backups.resolve("aside"));
      Files.createSymbolicLink(archive, archive);

      var restore = supplyAsync(() -> cli.run("restore", backups.resolve("first"), "--as=twin"));
      Eventually.holds(() -> http.post("/v1/collections/twin/search", "{}").ok());
      // It tries for many seconds, in which a restore that did not wait would end.
      assertThat(cli.fails("backup", backups.resolve("last"), "--drop"))
          .contains("only once the store has a change");
      assertThat(restore).isNotDone();

      Files.delete(archive);
      Files.move(aside, archive);
      assertThat(restore.join().exitCode()).isZero();
    }
  }

  @Test
  void aWholeRestoreWaitsForTheArchiveToo(@TempDir Path backups) throws IOException {
    Path backup = backups.resolve("whole");
    try (LocalCluster old = Clusters.named("acknowledge-backup").nodes(1).start()) {
      SetUp.run(() -> new Http(old.url()).put(SHOP, "{\"fields\": {}}").ok());
      cli(old).ok("backup", backup);
    }
    try (LocalCluster fresh =
        Clusters.named("acknowledge-restore")
            .arguments(Role.COORDINATOR, "--acknowledge=store")
            .nodes(1)
            .start()) {
      Path archive = fresh.dir().resolve("store").resolve("archive");
      Files.createSymbolicLink(archive, archive);
      assertThat(cli(fresh).fails("restore", backup)).contains("is restored, but keep it");

      Files.delete(archive);
      Eventually.holds(() -> new Http(fresh.url()).post(SHOP + "/search", "{}").ok());
    }
  }

  private static Cli cli(LocalCluster cluster) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process("c1").address(),
            "--store=" + cluster.dir().resolve("store")));
  }

  private static void setStoreFaults(LocalCluster cluster, FaultPlan plan) {
    for (LocalProcess process : cluster.processes()) {
      process.setFaults(plan);
    }
  }
}
