package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A restore from the archive beside old coordinators that are not gone. Their node may lose the
 * store meanwhile, so that they cannot learn of the restore by chance.
 */
@Tag("slow")
class OutwaitedClusterTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final FaultPlan NO_STORE =
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "error=1", Map.of());
  private static final FaultPlan CUT_OFF =
      new FaultPlan(Set.of("*"), Set.of("*"), Map.of(), 0, "", Map.of());

  @AutoClose
  private final LocalCluster old = ShortLease.cluster("assumed").nodes(1).faultHooks(true).start();

  private final Path store = old.dir().resolve("store");
  private final List<LocalProcess> coordinators = old.processes(Role.COORDINATOR);
  private final Http http = new Http(old.url());

  @BeforeEach
  void archiveACollection() {
    http.put(SHOP, "{\"fields\": {}}").ok();
    Eventually.holds(
        () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
    old.process("w1").kill();
  }

  @Test
  void coordinatorsThatWerePausedAcknowledgeNothing() {
    try (LocalCluster heir = startHeir()) {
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
  void norDoThoseThatRanOnOutOfReach() {
    try (LocalCluster heir = startHeir()) {
      coordinators.forEach(each -> each.setFaults(CUT_OFF));
      old.process("n1").setFaults(NO_STORE);
      restoreInto(heir).ok("restore");
    }
    coordinators.forEach(each -> each.setFaults(FaultPlan.NONE));
    assertNoWriteIsAcknowledged();
  }

  @Test
  void thoseThatTakeWritesUntilTheyAreEvictedLoseNone() {
    try (LocalCluster heir = startHeir()) {
      var restore = CompletableFuture.supplyAsync(() -> restoreInto(heir).ok("restore"));
      int saved = 0;
      while (!restore.isDone()) {
        if (http.post(SHOP + "/rows", "{\"id\": \"r" + saved + "\"}").status() == 200) {
          saved++;
        }
      }
      restore.join();
      assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status()).isEqualTo(503);

      // The write that was refused last may have been saved too.
      List<String> ids = IntStream.range(0, saved).mapToObj("r%d"::formatted).toList();
      assertThat(ids).isNotEmpty();
      var search =
          SearchRequest.builder().ids(ids.subList(Math.max(0, saved - 100), saved)).build();
      try (TidemarkClient client = Clusters.client(heir)) {
        Eventually.holds(
            () ->
                assertThat(client.search("shop", search).total())
                    .isEqualTo(Math.min(100, ids.size())));
      }
    }
  }

  private LocalCluster startHeir() {
    return Clusters.named("assuming").nodes(1).store(store.toString()).start();
  }

  private Cli restoreInto(LocalCluster heir) {
    String coordinator = heir.process("c1").address();
    return new Cli(
        List.of("--archive=" + store, "--coordinators=" + coordinator, "--assume-complete"));
  }

  private void assertNoWriteIsAcknowledged() {
    Eventually.holds(() -> http.get("/v1/cluster").ok());
    assertThat(http.post(SHOP + "/rows", "{\"id\": \"lost\"}").status())
        .as("the old cluster's reply")
        .isEqualTo(503);
  }
}
