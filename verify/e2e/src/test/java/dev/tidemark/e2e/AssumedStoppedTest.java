package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.known.KnownBug;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import dev.tidemark.wire.FaultPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A restore from the archive on the operator's wrong word that the old coordinators are gone. Their
 * node then loses the store for a while, so that they cannot learn of the restore by chance.
 */
@Tag("slow")
class AssumedStoppedTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final FaultPlan NO_STORE =
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());
  private static final FaultPlan CUT_OFF =
      new FaultPlan(Set.of("*"), Set.of("*"), Map.of(), 0, "", Map.of());

  @AutoClose
  private final LocalCluster old = Clusters.named("assumed").nodes(1).faultHooks(true).start();

  private final Path store = old.dir().resolve("store");
  private final List<LocalProcess> coordinators = old.processes(Role.COORDINATOR);
  private final Http http = new Http(old.url());

  @BeforeEach
  void archiveACollection() {
    http.put(SHOP, "{\"fields\": {}}").ok();
    Eventually.holds(
        () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
    old.process("w1").kill();
    Trees.delete(store.resolve("clusters"));
  }

  @Test
  void coordinatorsThatAnswerAreNotReplacedAndThoseThatWerePausedAcknowledgeNothing() {
    try (LocalCluster heir = startHeir()) {
      assertThat(restoreInto(heir).fails("restore")).contains("still answers");
      coordinators.forEach(LocalProcess::pause);
      old.process("n1").setFaults(NO_STORE);
      restoreInto(heir).ok("restore");
    }
    coordinators.forEach(LocalProcess::resume);
    assertNoWriteIsAcknowledged();

    old.process("n1").setFaults(FaultPlan.NONE);
    Eventually.holds(() -> assertThat(http.get("/readyz").body()).contains("another cluster"));
  }

  @Test
  @KnownBug(
      id = "STORE-35",
      fails = "the old cluster's reply",
      limit = "backup.md#what-a-restore-replaces")
  void norDoThoseThatRanOnOutOfReach() {
    try (LocalCluster heir = startHeir()) {
      coordinators.forEach(each -> each.setFaults(CUT_OFF));
      old.process("n1").setFaults(NO_STORE);
      Eventually.holds(() -> restoreInto(heir).ok("restore"));
    }
    coordinators.forEach(each -> each.setFaults(FaultPlan.NONE));
    assertNoWriteIsAcknowledged();
  }

  @Test
  void thoseOutOfReachAreNotReplacedWhileTheyAddToTheArchive() {
    Trees.delete(store.resolve("addresses"));
    try (LocalCluster heir = startHeir()) {
      var refusal = CompletableFuture.supplyAsync(() -> restoreInto(heir).fails("restore"));
      Eventually.holds(
          () -> {
            var _ = http.post(SHOP + "/rows", "{\"id\": \"kept\"}");
            assertThat(refusal).isDone();
          });
      assertThat(refusal.join()).contains("has added to its archive");
    }
    http.post(SHOP + "/rows", "{\"id\": \"kept\"}").ok();
  }

  private LocalCluster startHeir() {
    return Clusters.named("assuming").nodes(1).store(store.toString()).start();
  }

  private Cli restoreInto(LocalCluster heir) {
    String coordinator = heir.process("c1").address();
    return new Cli(
        List.of(
            "--archive=" + store,
            "--coordinators=" + coordinator,
            "--assume-stopped",
            "--assume-complete"));
  }

  private void assertNoWriteIsAcknowledged() {
    Eventually.holds(() -> http.get("/v1/cluster").ok());
    assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status())
        .as("the old cluster's reply")
        .isEqualTo(503);
  }
}
