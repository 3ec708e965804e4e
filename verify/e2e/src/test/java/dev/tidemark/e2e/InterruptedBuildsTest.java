package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A worker meets faults with a segment that is built on its disk, and goes up in parts. */
@Tag("slow")
class InterruptedBuildsTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final int ROWS = 5_000;
  private static final int BATCH = 500;

  @Test
  void theyCostOnlyTimeAndLeaveNothingBehind() throws IOException {
    try (LocalCluster cluster =
            Clusters.named("interrupted-builds")
                .nodes(1)
                .faultHooks(true)
                .memory(2L << 30)
                .jvmFlags(Role.WORKER, "-Xmx1g")
                .arguments(Role.COORDINATOR, "--epoch-ms=1000")
                .start();
        TidemarkClient client = Clusters.client(cluster);
        ObjectStore store = ObjectStore.open(cluster.store("first"))) {
      var http = new Http(cluster.url());
      http.put(SHOP, "{\"shards\": 1, \"copies\": 1, \"fields\": {\"notes\": \"keyword\"}}").ok();
      for (int from = 0; from < ROWS; from += BATCH) {
        byte[] rows = rows(from);
        Eventually.holds(() -> client.write("shop", rows, UUID.randomUUID().toString()));
      }
      client.admin().compact("shop");
      Eventually.settled(client, "shop");
      List<StoredObject> before = objects(client);

      LocalProcess worker = cluster.process("w1");
      setStore(worker, "link_mb_s=8");
      client.admin().compact("shop");
      awaitAnotherUpload(store, List.of());
      worker.kill();
      assertThat(worker.dir().resolve("scratch")).isDirectoryNotContaining("glob:**.partial");

      List<String> abandoned = store.unfinishedUploads().files();
      worker.start();
      awaitAnotherUpload(store, abandoned);
      worker.pause();
      Eventually.holds(() -> assertThat(client.admin().cluster().workers()).isZero());
      setStore(worker, "corrupt=0.1,truncate=0.1,error=0.1");
      worker.resume();

      Eventually.settled(client, "shop");
      List<StoredObject> after = objects(client);
      assertThat(after).doesNotContainAnyElementsOf(before);
      assertThat(http.post(SHOP + "/search", "{}").ok().get("total").asInt()).isEqualTo(ROWS);
      setStore(worker, "");
      Eventually.holds(
          () -> {
            assertThat(store.unfinishedUploads().files()).isEmpty();
            assertThat(store.list(null, 1_000).files())
                .hasSameElementsAs(objects(client).stream().map(StoredObject::file).toList());
            assertThat(worker.dir().resolve("scratch")).isEmptyDirectory();
          });
    }
  }

  private static byte[] rows(int from) {
    return IntStream.range(from, from + BATCH)
        .mapToObj(
            n -> "{\"id\": \"p%d\", \"notes\": \"%d%s\"}\n".formatted(n, n, "x".repeat(4_000)))
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.UTF_8);
  }

  private static List<StoredObject> objects(TidemarkClient client) {
    return Piece.objectsOf(client.admin().currentPieces("shop").pieces());
  }

  private static void setStore(LocalProcess worker, String conditions) {
    worker.setFaults(new FaultPlan(Set.of(), Set.of(), Map.of(), 0, conditions, Map.of()));
  }

  private static void awaitAnotherUpload(ObjectStore store, List<String> known) {
    Eventually.holds(
        () ->
            assertThat(store.unfinishedUploads().files()).anyMatch(file -> !known.contains(file)));
  }
}
