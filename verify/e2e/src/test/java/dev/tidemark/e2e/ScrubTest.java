package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The store loses files that no node has any reason to read again. */
class ScrubTest {
  private static final String SHOP = "/v1/collections/shop";

  @Test
  void whatIsMissingOrDamagedIsPutBackBeforeAnyNodeNeedsIt() throws IOException {
    try (LocalCluster cluster =
            Clusters.named("scrub").arguments(Role.COORDINATOR, "--epoch-ms=1000").start();
        TidemarkClient client = Clusters.client(cluster)) {
      var http = new Http(cluster.url());
      SetUp.run(() -> http.put(SHOP, "{\"shards\": 2, \"fields\": {\"title\": \"text\"}}").ok());
      String rows =
          IntStream.range(0, 20_000)
              .mapToObj(i -> "{\"id\": \"p%d\", \"title\": \"%s\"}".formatted(i, UUID.randomUUID()))
              .collect(Collectors.joining("\n"));
      Eventually.holds(() -> http.post(SHOP + "/rows", rows, "Idempotency-Key", "k").ok());
      http.post(SHOP + "/compact", "").ok();
      Eventually.settled(client, "shop");
      List<StoredObject> objects =
          client.admin().currentPieces("shop").pieces().stream()
              .flatMap(piece -> piece.content().objects().stream())
              .toList();

      Path root = Path.of(cluster.store("first"));
      List<String> files = objects.stream().map(StoredObject::file).distinct().toList();
      Files.writeString(root.resolve(files.getFirst()), "damaged");
      for (String file : files.subList(1, files.size())) {
        Files.delete(root.resolve(file));
      }
      try (ObjectStore store = ObjectStore.open(root.toString())) {
        Eventually.holds(
            () ->
                assertThat(objects)
                    .allSatisfy(each -> assertThat(store.isRestored(each)).isTrue()));
      }
      ClusterStatus status = client.admin().cluster();
      assertThat(status.releases().values())
          .singleElement()
          .asInstanceOf(LIST)
          .contains("c1", "c2", "c3", "w1", "n1");
      Eventually.holds(
          () -> assertThat(Cli.of(cluster).ok("status")).contains("the store had lost"));

      cluster.nodes().forEach(LocalProcess::kill);
      cluster.nodes().forEach(LocalProcess::wipe);
      cluster.startAll();
      Eventually.holds(
          () ->
              assertThat(http.post(SHOP + "/search", "").ok().get("total").asInt())
                  .isEqualTo(20_000));

      http.call("DELETE", SHOP, "").ok();
      Eventually.holds(() -> assertThat(root.resolve(files.getFirst()).getParent()).doesNotExist());
    }
  }

  @Test
  @Tag("slow")
  void whatOnlyACheckpointNeedsIsMissedToo() throws IOException {
    try (LocalCluster cluster =
            Clusters.named("scrub-checkpoint")
                .nodes(1)
                .arguments(Role.COORDINATOR, "--epoch-ms=1000")
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      var http = new Http(cluster.url());
      SetUp.run(() -> http.put(SHOP, "{\"fields\": {}}").ok());
      Eventually.holds(() -> http.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      client.admin().compact("shop");
      Eventually.settled(client, "shop");
      StoredObject rows = client.admin().currentPieces("shop").pieces().getFirst().content().rows();
      client.admin().createDraft("shop", "none", DraftRequest.EMPTY);
      client.admin().publish("shop", "none", new PublishRequest(null, 0.0));
      Eventually.settled(client, "shop");

      Files.delete(Path.of(cluster.store("first"), rows.file()));
      Eventually.holds(
          () -> assertThat(Cli.of(cluster).ok("status")).contains("the store had lost"));
    }
  }
}
