package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Headers;
import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.LastBackup;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.known.KnownBug;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The nodes' and the commands' part in taking a name to another cell. */
class MovedCollectionTest {
  private static final String ROW = "{\"id\": \"a\"}";

  private static LocalCluster cluster;
  private static Http http;

  @TempDir Path dir;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("moved-collection").nodes(1).start();
    cluster.addCell();
    http = new Http(cluster.url());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** Sends a request until its reply is not retryable. */
  private static Http.Reply send(String method, String path, String body, String... headers) {
    var reply = new AtomicReference<Http.Reply>();
    Eventually.holds(
        () -> {
          reply.set(http.call(method, "/v1/collections/" + path, body, headers));
          assertThat(reply.get().status()).as(reply.get().body()).isNotIn(429, 503);
        });
    return reply.get();
  }

  private static Http.Reply create(String name, String cell, String... headers) {
    String body =
        "{\"cell\": \"%s\", \"shards\": 1, \"fields\": {\"title\": \"text\"}}".formatted(cell);
    return send("PUT", name, body, headers);
  }

  private static Http.Reply write(String name, String key, String rows) {
    return send("POST", name + "/rows", rows, Headers.IDEMPOTENCY_KEY, key);
  }

  private static Http.Reply rollBack(String name, String key) {
    return send(
        "POST", name + "/rollback", "{\"checkpoint\": \"good\"}", Headers.IDEMPOTENCY_KEY, key);
  }

  private static Cli cli(String coordinator, String store, String collection) {
    return new Cli(
        List.of(
            "--coordinators=" + cluster.process(coordinator).address(),
            "--store=" + cluster.dir().resolve(store),
            "--collection=" + collection));
  }

  @Test
  void aFenceOfAnUnusedNameHoldsInWhicheverCellTakesIt() {
    for (String cell : List.of("first", "cell2")) {
      String name = "fenced-" + cell;
      send("POST", name + "/fence", "{\"keys\": [\"late\"]}").ok();
      create(name, cell).ok();

      assertThat(write(name, "late", ROW).status()).isEqualTo(409);
      write(name, "other", ROW).ok();
    }
  }

  @Test
  void aCreateThatTookEffectIsNotRefusedOnceItsNameHasMoved() {
    String[] headers = {Headers.IDEMPOTENCY_KEY, "mine", Headers.WRITE_TOKEN, "none"};
    Eventually.holds(
        () -> {
          Http.Reply reply = create("taken", "cell2", headers);
          if (reply.status() == 412) {
            headers[3] = reply.json().findValue("write_token").asString();
          }
          assertThat(reply.status()).isEqualTo(200);
        });
    send("DELETE", "taken", "").ok();
    create("taken", "first").ok();

    assertThat(create("taken", "cell2", headers).status()).isEqualTo(200);
    headers[1] = "another";
    assertThat(create("taken", "cell2", headers).status()).isEqualTo(409);
  }

  @Test
  void theLastBackupDropsOnlyWhatItHas() throws Exception {
    SetUp.run(() -> create("busy", "first").ok());
    var rounds = new AtomicInteger();
    try (Wire wire = new Wire("operator", 1, WireOptions.DEFAULT);
        ObjectStore store = ObjectStore.openExisting(cluster.dir().resolve("store").toString());
        BackupLocation to = BackupLocation.open(dir.toString())) {
      var catalog = new RemoteCatalog(wire, List.of(cluster.process("c1").address()));
      LastBackup.Round overtaken =
          () -> {
            Manifest backup = Backup.take(catalog, store, to, "busy", 0, _ -> {});
            write("busy", "late-" + rounds.incrementAndGet(), ROW).ok();
            return backup;
          };

      assertThatThrownBy(
              () -> new LastBackup(catalog, "busy").takeAndDrop(catalog.image(), overtaken))
          .hasMessageContaining("was not dropped");
    }

    send("PUT", "busy/drafts/next", "{\"from\": \"empty\"}").ok();
    assertThat(cli("c1", "store", "busy").fails("backup", dir, "--drop")).contains("busy/next");
    send("GET", "busy", "").ok();
  }

  @Test
  void aWriteThatFoundNoCollectionCanBeSentAgainToOneThatIsCreated() {
    assertThat(write("lazy", "first", ROW).status()).isEqualTo(404);
    create("lazy", "cell2").ok();
    write("lazy", "first", ROW).ok();
  }

  @Test
  void aMoveThatEndsWithAPlainDropLosesNoWrite() {
    SetUp.run(() -> create("plain", "first").ok());
    cli("c1", "store", "plain").ok("backup", dir);
    write("plain", "late", ROW).ok();
    assertThat(send("DELETE", "plain", "").status()).isEqualTo(409);
    cli("c1", "store", "plain").ok("backup", dir);
    send("DELETE", "plain", "").ok();
    cli("cell2-c1", "store/cell2", "plain").ok("restore", dir);

    assertThat(send("POST", "plain/search", "{}").ok().get("total").asInt())
        .as("the moved rows")
        .isOne();
  }

  @Test
  @KnownBug(id = "MOVE-7", fails = "the drop")
  void norDoesAMoveByABackupOfTheWholeCell() {
    SetUp.run(() -> create("whole", "cell2").ok());
    new Cli(
            List.of(
                "--coordinators=" + cluster.process("cell2-c1").address(),
                "--store=" + cluster.dir().resolve("store/cell2")))
        .ok("backup", dir);
    write("whole", "late", ROW).ok();

    assertThat(send("DELETE", "whole", "").status()).as("the drop").isEqualTo(409);
  }

  @Test
  void aPlainDropAfterABackupLosesNoDraft() {
    SetUp.run(() -> create("drafted", "first").ok());
    SetUp.run(() -> send("PUT", "drafted/drafts/next", "{\"from\": \"empty\"}").ok());
    cli("c1", "store", "drafted").ok("backup", dir);

    assertThat(send("DELETE", "drafted", "").body()).contains("has drafts");
    send("DELETE", "drafted/drafts/next", "").ok();
    send("DELETE", "drafted", "").ok();
  }

  @Test
  void aSpoiledCollectionIsDroppedWithItsLaterWritesOnRequest() {
    SetUp.run(() -> create("spoiled", "cell2").ok());
    cli("cell2-c1", "store/cell2", "spoiled").ok("backup", dir);
    write("spoiled", "junk", ROW).ok();
    var client = new Cli(List.of("--url=" + cluster.url()));

    assertThat(client.fails("drop", "spoiled")).contains("--discard-changes");
    client.ok("drop", "spoiled", "--discard-changes");
    assertThat(send("GET", "spoiled", "").status()).isEqualTo(404);
  }

  @Test
  void aRollbackThatFoundNoCheckpointCanBeSentAgainOnceThatIsSet() {
    SetUp.run(() -> create("undone", "first").ok());
    cli("c1", "store", "undone").ok("backup", dir, "--drop");
    cli("cell2-c1", "store/cell2", "undone").ok("restore", dir);

    assertThat(rollBack("undone", "back").status()).isEqualTo(404);
    send("PUT", "undone/checkpoints/good", "{}").ok();
    rollBack("undone", "back").ok();
  }

  @Test
  void aMovedCollectionHasItsRowsKeysAndFences() {
    SetUp.run(() -> create("shop", "first").ok());
    JsonNode saved = write("shop", "saved", ROW).ok();
    send("POST", "shop/fence", "{\"keys\": [\"fenced\"]}").ok();

    cli("c1", "store", "shop").ok("backup", dir, "--drop");
    assertThat(write("shop", "between", ROW).status()).isEqualTo(404);
    assertThat(rollBack("shop", "back").status()).isEqualTo(404);
    cli("cell2-c1", "store/cell2", "shop").ok("restore", dir);

    assertThat(write("shop", "between", ROW).body()).contains("has been fenced");
    assertThat(rollBack("shop", "back").body()).contains("has been fenced");
    assertThat(write("shop", "saved", ROW).ok()).isEqualTo(saved);
    assertThat(write("shop", "fenced", ROW).status()).isEqualTo(409);
    assertThat(send("POST", "shop/search", "{}").ok().get("total").asInt()).isEqualTo(1);
  }
}
