package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The manual's steps for restoring a collection, and for moving it to another cell. */
class CollectionRestoreTest {
  private static final String SHOP = "/v1/collections/shop";
  private static final int ROWS = 4_000;

  @TempDir Path dir;

  /** Plain HTTP may get a retryable refusal after a create or a restore. */
  private static JsonNode ok(Http through, String method, String path, String body) {
    var reply = new AtomicReference<Http.Reply>();
    Eventually.holds(
        () -> {
          reply.set(through.call(method, path, body));
          assertThat(reply.get().status()).as(reply.get().body()).isNotEqualTo(503);
        });
    return reply.get().ok();
  }

  private static JsonNode search(Http through, String more) {
    return ok(
        through,
        "POST",
        SHOP + "/search",
        "{\"query\": \"couch\", \"limit\": 3, %s}".formatted(more));
  }

  private static Cli cli(LocalCluster cluster, String coordinator, String store) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process(coordinator).address(),
            "--store=" + cluster.dir().resolve(store)));
  }

  @Test
  void aShopMovesToAnotherCellAndBackWithAllThatItHad() throws IOException {
    try (LocalCluster cluster = Clusters.named("moving-shop").nodes(1).start()) {
      cluster.addCell();
      var inFirst = new Http(cluster.url());
      var inSecond = new Http(cluster.process("cell2-n1").url());
      Cli first = cli(cluster, "c1", "store");
      Cli second = cli(cluster, "cell2-c1", "store/cell2");
      String written = "\"min_change\": " + fill(inFirst);
      JsonNode before = search(inSecond, written);
      first.ok("backup", dir.resolve("first"));

      Object[] restore = {"restore", dir.resolve("first"), "--collection=shop"};
      assertThat(first.fails(restore)).contains("collection shop exists");
      assertThat(second.fails(restore)).contains("in use in cell first");
      ok(inFirst, "DELETE", SHOP, "");
      assertThat(second.json(restore).get("drafts_left_out")).hasSize(1);

      for (Http through : List.of(inFirst, inSecond)) {
        JsonNode after = search(through, written + ", \"min_version\": " + before.get("version"));
        assertThat(after.get("total").asInt()).isEqualTo(ROWS - 1);
        assertThat(after.get("version").asLong()).isGreaterThan(before.get("version").asLong());
      }
      assertIsAsItWas(inFirst);
      assertThat(ok(inFirst, "GET", SHOP, "").get("cell").asString()).isEqualTo("cell2");

      second.ok("backup", dir.resolve("second"));
      ok(inFirst, "DELETE", SHOP, "");
      damage(dir.resolve("first"));
      assertThat(
              first.fails(
                  "restore", dir.resolve("first"), "--collection=shop", "--discard-changes"))
          .contains("the backup is damaged");
      assertThat(first.fails(restore)).contains("a later collection shop");
      first.ok("restore", dir.resolve("second"), "--collection=shop");
      assertIsAsItWas(inSecond);
      JsonNode back = ok(inSecond, "POST", SHOP + "/rollback", "{\"checkpoint\": \"full\"}");
      assertThat(search(inSecond, "\"min_change\": " + back.get("change")).get("total").asInt())
          .isEqualTo(ROWS);

      cluster.processes("cell2", Role.COORDINATOR).forEach(LocalProcess::kill);
      Path unchecked = dir.resolve("second");
      assertThat(first.fails("restore", unchecked, "--collection=shop", "--as=copy"))
          .contains("cell cell2 does not answer");
      first.ok("restore", unchecked, "--collection=shop", "--as=copy", "--discard-changes");
    }
  }

  @Test
  void aDroppedShopComesBackFromTheArchiveAsItWasAtAnEarlierTime() {
    try (LocalCluster cluster =
        Clusters.named("dropped-shop")
            .nodes(1)
            .arguments(Role.COORDINATOR, "--history", "1h")
            .start()) {
      var http = new Http(cluster.url());
      var cli =
          new Cli(
              List.of(
                  "--archive=" + cluster.dir().resolve("store"),
                  "--collection=shop",
                  "--coordinators=" + cluster.process("c1").address()));
      fill(http);
      awaitArchive(http);
      Instant whole = Instant.now();
      cli.ok("restore", "--as=copy");
      JsonNode lost = ok(http, "POST", SHOP + "/rows", "{\"id\": \"r2\", \"_delete\": true}");
      ok(http, "DELETE", SHOP, "");
      awaitArchive(http);

      assertThat(cli.fails("restore")).contains("has no collection shop", "--at");
      cli.ok("restore", "--at=" + whole);
      assertIsAsItWas(http);
      assertThat(
              http.post(SHOP + "/search", "{\"min_change\": " + lost.get("change") + "}").status())
          .isEqualTo(409);
      assertThat(ok(http, "POST", "/v1/collections/copy/search", "{}").get("total").asInt())
          .isEqualTo(ROWS - 1);
    }
  }

  private static void awaitArchive(Http http) {
    Eventually.holds(
        () ->
            assertThat(ok(http, "GET", "/v1/cluster", "").get("archive_lag_ms").asLong()).isZero());
  }

  /** Returns the last change, which is in the tail. */
  private static JsonNode fill(Http http) {
    ok(
        http,
        "PUT",
        SHOP,
        "{\"cell\": \"first\", \"shards\": 2, \"fields\": {\"title\": \"text\", \"price\": \"long\"}}");
    ok(http, "PUT", SHOP + "/synonyms", "{\"synonyms\": [[\"couch\", \"sofa\"]]}");
    ok(http, "PUT", SHOP + "/quota", "{\"bytes\": 50000000}");
    String row = "{\"id\": \"r%d\", \"title\": \"a green sofa\", \"price\": 10}\n";
    ok(
        http,
        "POST",
        SHOP + "/rows",
        IntStream.range(0, ROWS).mapToObj(row::formatted).collect(Collectors.joining()));
    ok(http, "PUT", SHOP + "/checkpoints/full", "");
    ok(http, "PUT", SHOP + "/drafts/next", "{\"from\": \"empty\"}");
    ok(http, "POST", SHOP + "/rows", "{\"id\": \"r1\", \"_delete\": true, \"_revision\": 9}");
    return ok(http, "POST", SHOP + "/rows", "{\"id\": \"r2\", \"_patch\": true, \"price\": 7}")
        .get("change");
  }

  private static void assertIsAsItWas(Http http) {
    JsonNode replayed =
        ok(http, "POST", SHOP + "/rows", "{\"id\": \"r1\", \"_revision\": 8, \"title\": \"sofa\"}");
    JsonNode found =
        search(http, "\"ids\": [\"r1\", \"r2\"], \"min_change\": " + replayed.get("change"));
    assertThat(found.get("hits").findValuesAsString("id")).containsExactly("r2");
    assertThat(found.get("hits").findValue("price").asInt()).isEqualTo(7);
    assertThat(ok(http, "GET", SHOP, "").get("quota_bytes").asInt()).isEqualTo(50_000_000);
  }

  /** A bad page file would stop the restore before it has begun, as a bad manifest does. */
  private static void damage(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup.resolve("objects"))) {
      Stream<Path> ofSegments =
          files.filter(Files::isRegularFile).filter(it -> !it.toString().contains("-pages"));
      Files.writeString(ofSegments.findFirst().orElseThrow(), "damaged");
    }
  }
}
