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
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults strike while a segment goes up in parts from a worker, or down in ranges to a node. */
@Tag("slow")
class InterruptedTransfersTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final int ROWS = 5_000;
  private static final int BATCH = 500;

  /** Longer than a session or a silent load lasts. */
  private static final Duration PAUSE = Duration.ofSeconds(5);

  @Test
  void faultsInAnUploadCostOnlyTimeAndLeaveNothingBehind() throws IOException {
    try (LocalCluster cluster = start("interrupted-uploads");
        TidemarkClient client = Clusters.client(cluster);
        ObjectStore store = ObjectStore.open(cluster.store("first"))) {
      List<StoredObject> before = fill(cluster, client);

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

      assertReplaced(before, cluster, client);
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

  @Test
  void faultsInALoadCostOnlyTimeAndLeaveNothingBehind() throws InterruptedException {
    try (LocalCluster cluster = start("interrupted-loads");
        TidemarkClient client = Clusters.client(cluster)) {
      List<StoredObject> before = fill(cluster, client);
      LocalProcess node = cluster.process("n1");

      setStore(node, "link_mb_s=0.5");
      client.admin().compact("shop");
      awaitAnotherDownload(node, List.of());
      node.kill();
      List<Path> abandoned = partsOn(node);
      node.start();
      awaitAnotherDownload(node, abandoned);
      node.pause();
      Thread.sleep(PAUSE);
      node.setFaults(
          new FaultPlan(
              Set.of(),
              Set.of(),
              Map.of(),
              0,
              "corrupt=0.2,truncate=0.2,error=0.2",
              Map.of("disk_full", 0.5)));
      node.resume();

      assertReplaced(before, cluster, client);
      Eventually.holds(
          () -> {
            assertThat(partsOn(node)).isEmpty();
            assertThat(filesOn(node)).hasSameSizeAs(objects(client));
          });
    }
  }

  private static LocalCluster start(String name) {
    return Clusters.named(name)
        .nodes(1)
        .faultHooks(true)
        .memory(2L << 30)
        .jvmFlags(Role.WORKER, "-Xmx1g")
        .arguments(Role.COORDINATOR, "--epoch-ms=1000")
        .start();
  }

  private static List<StoredObject> fill(LocalCluster cluster, TidemarkClient client) {
    SetUp.run(
        () ->
            new Http(cluster.url())
                .put(SHOP, "{\"shards\": 1, \"copies\": 1, \"fields\": {\"notes\": \"keyword\"}}")
                .ok());
    for (int from = 0; from < ROWS; from += BATCH) {
      byte[] rows = rows(from);
      Eventually.holds(() -> client.write("shop", rows, UUID.randomUUID().toString()));
    }
    client.admin().compact("shop");
    Eventually.settled(client, "shop");
    return objects(client);
  }

  private static void assertReplaced(
      List<StoredObject> before, LocalCluster cluster, TidemarkClient client) {
    Eventually.settled(client, "shop");
    assertThat(objects(client)).doesNotContainAnyElementsOf(before);
    var http = new Http(cluster.url());
    assertThat(http.post(SHOP + "/search", "{}").ok().get("total").asInt()).isEqualTo(ROWS);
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

  private static void awaitAnotherDownload(LocalProcess node, List<Path> known) {
    Eventually.holds(
        () ->
            assertThat(partsOn(node))
                .anyMatch(part -> !known.contains(part) && part.toFile().length() > 0));
  }

  private static List<Path> partsOn(LocalProcess node) {
    return filesOn(node).stream().filter(file -> file.toString().endsWith(".partial")).toList();
  }

  private static List<Path> filesOn(LocalProcess node) {
    try (Stream<Path> files = Files.list(node.dir().resolve("cache"))) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
