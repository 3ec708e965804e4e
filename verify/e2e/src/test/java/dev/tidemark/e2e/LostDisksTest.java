package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every coordinator loses its disk, and a supervisor starts them again at their addresses. */
@Tag("slow")
class LostDisksTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final String VERSIONED = "{\"min_version\": 1, \"min_change\": 1}";

  @Test
  void noSearchGetsAFinal404ThoughEveryProcessHasRestartedAndNothingWasArchived()
      throws IOException {
    try (LocalCluster cluster = Clusters.named("lost-disks-all").nodes(1).start()) {
      var http = new Http(cluster.process("n1").url());
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());

      Eventually.holds(
          () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
      Path store = cluster.dir().resolve("store");
      Eventually.holds(() -> assertThat(store.resolve("clusters")).isNotEmptyDirectory());
      cluster.processes().forEach(LocalProcess::kill);
      Files.move(store.resolve("histories"), cluster.dir().resolve("never written"));
      cluster.processes(Role.COORDINATOR).forEach(LocalProcess::wipe);
      cluster.processes().forEach(LocalProcess::start);
      Eventually.holds(
          () -> assertThatCode(() -> http.get("/v1/cluster").ok()).doesNotThrowAnyException());

      assertThat(http.post(SHOP + "/search", "{}").status()).isEqualTo(503);
      assertThat(http.post(SHOP + "/rows", "{\"id\": \"a\"}").status()).isEqualTo(503);
      assertThat(http.get(SHOP).status()).isEqualTo(503);
      assertThat(http.get("/v1/collections").status()).isEqualTo(503);

      assertThat(http.post(SHOP + "2/rows", "{\"id\": \"a\"}").status()).isEqualTo(503);
      Eventually.holds(() -> http.put(SHOP + "2", "{\"fields\": {}}").ok());
      assertThat(http.get(SHOP).status()).isEqualTo(404);
    }
  }

  @Test
  void theyCanBeRestoredIntoThoughTheyHaveRestartedSince() {
    try (LocalCluster cluster = ShortLease.cluster("lost-disks-twice").nodes(1).start()) {
      var http = new Http(cluster.url());
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());
      Eventually.holds(
          () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
      List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
      group.forEach(LocalProcess::kill);
      group.forEach(LocalProcess::wipe);
      group.forEach(LocalProcess::start);
      group.forEach(LocalProcess::awaitReady);
      group.forEach(LocalProcess::kill);
      group.forEach(LocalProcess::start);

      Eventually.holds(
          () ->
              assertThatCode(() -> cluster.restoreArchive(group.getFirst()))
                  .doesNotThrowAnyException());
      Eventually.holds(() -> http.get(SHOP).ok());
    }
  }

  /** In a slow store the archive's first file has every change, so the lag ends with that file. */
  @Test
  void theArchivesEndIsKnownOnceStatusShowsNoLag() {
    try (LocalCluster cluster =
        ShortLease.cluster("lost-disks-at-once").nodes(1).faultHooks(true).start()) {
      var http = new Http(cluster.url());
      List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
      List<LocalProcess> others =
          cluster.processes().stream().filter(each -> !group.contains(each)).toList();
      String slow = "p50_ms=700,p99_ms=700";
      Eventually.suffer(others, new FaultPlan(Set.of(), Set.of(), Map.of(), 0, slow, Map.of()));
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());
      LocalProcess leader = cluster.process(http.get("/v1/cluster").ok().get("leader").asString());

      Eventually.holds(
          () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
      leader.kill();
      group.forEach(LocalProcess::kill);
      others.forEach(each -> each.setFaults(FaultPlan.NONE));
      group.forEach(LocalProcess::wipe);
      group.forEach(LocalProcess::start);

      Eventually.holds(
          () ->
              assertThatCode(() -> cluster.restoreArchive(group.getFirst()))
                  .doesNotThrowAnyException());
      Eventually.holds(() -> http.get(SHOP).ok());
    }
  }

  @Test
  void aCollectionThatIsCreatedBeforeTheStoreAnswersReusesNoNumbers() {
    try (LocalCluster cluster =
        Clusters.named("lost-disks-blind").nodes(1).faultHooks(true).start()) {
      var http = new Http(cluster.process("n1").url());
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());
      SetUp.run(() -> http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      long old = Revised.read(() -> http.post(SHOP + "/search", VERSIONED)).get("version").asLong();

      cluster.processes().forEach(LocalProcess::kill);
      cluster.processes(Role.COORDINATOR).forEach(LocalProcess::wipe);
      var noStore = new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());
      cluster.processes().forEach(process -> process.setFaults(noStore));
      cluster.processes().forEach(LocalProcess::start);
      Eventually.holds(
          () ->
              assertThatCode(() -> http.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok())
                  .doesNotThrowAnyException());

      assertThat(Revised.read(() -> http.get(SHOP)).at("/current/version").asLong())
          .isGreaterThan(old);
    }
  }

  @Test
  void versionedSearchesGoOnUntilTheNewClusterHasACollection() {
    try (LocalCluster cluster = Clusters.named("lost-disks").nodes(2).start()) {
      var old = new Http(cluster.process("n1").url());
      SetUp.run(() -> old.put(SHOP, "{\"shards\": 1, \"fields\": {}}").ok());
      SetUp.run(() -> old.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      Eventually.holds(
          () -> assertThat(old.get(SHOP).ok().get("state").asString()).isEqualTo("settled"));

      cluster.processes(Role.COORDINATOR).forEach(LocalProcess::wipe);
      cluster.processes(Role.COORDINATOR).forEach(LocalProcess::start);
      cluster.process("n2").restart();
      Eventually.holds(() -> assertThat(old.get(SHOP).body()).contains("another cluster"));

      assertThat(old.post(SHOP + "/search", VERSIONED).ok().get("total").asInt()).isOne();
      old.get("/readyz").ok();
      var restarted = new Http(cluster.process("n2").url());
      Eventually.holds(() -> restarted.get("/v1/cluster").ok());
      for (String search : List.of(VERSIONED, "{}")) {
        assertThat(restarted.post(SHOP + "/search", search).body()).contains("\"retryable\":true");
      }

      long oldVersion = old.post(SHOP + "/search", VERSIONED).ok().get("version").asLong();
      Eventually.holds(() -> restarted.put(SHOP, "{\"fields\": {}}").ok());
      Eventually.holds(() -> restarted.post(SHOP + "/search", "{}").ok());
      assertThat(restarted.post(SHOP + "/search", "{}").ok().get("version").asLong())
          .as("a version that no old node can answer for")
          .isGreaterThan(oldVersion);
      Eventually.holds(
          () ->
              assertThat(old.post(SHOP + "/search", VERSIONED).body()).contains("does not serve"));
    }
  }
}
