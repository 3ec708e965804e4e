package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Headers;
import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.LastBackup;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The nodes' and the commands' part in taking a name to another cell. */
class MovedCollectionTest {
  private static final String ROW = "{\"id\": \"a\"}";
  private static final int BULK_ROWS = 10_000;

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

  private static Path storeOf(String cell) {
    return cluster.dir().resolve(cell.equals("first") ? "store" : "store/" + cell);
  }

  private static Cli coordinatorsOf(String cell, String... flags) {
    String address = cluster.processes(cell, Role.COORDINATOR).getFirst().address();
    return new Cli(
        Stream.concat(Stream.of("--coordinators=" + address), Stream.of(flags)).toList());
  }

  private static Cli in(String cell) {
    return coordinatorsOf(cell, "--store=" + storeOf(cell));
  }

  private static Cli in(String cell, String collection) {
    return coordinatorsOf(cell, "--store=" + storeOf(cell), "--collection=" + collection);
  }

  private static List<Long> keptIds(String cell, String name) {
    return coordinatorsOf(cell)
        .json("dropped")
        .valueStream()
        .filter(each -> each.get("collection").asString().equals(name))
        .map(each -> each.get("id").asLong())
        .toList();
  }

  /** So many rows that they go to the store, and not to the log. */
  private static String bulk(String prefix) {
    return IntStream.range(0, BULK_ROWS)
        .mapToObj(
            row ->
                "{\"id\": \"%s-%d\", \"title\": \"%s\"}"
                    .formatted(prefix, row, new UUID(row, -row)))
        .collect(Collectors.joining("\n"));
  }

  private static int rowsOf(String name) {
    return send("POST", name + "/search", "{}").ok().get("total").asInt();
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
    assertThat(in("first", "busy").fails("backup", dir, "--drop")).contains("busy/next");
    send("GET", "busy", "").ok();
  }

  @Test
  void aWriteThatFoundNoCollectionCanBeSentAgainToOneThatIsCreated() {
    assertThat(write("lazy", "first", ROW).status()).isEqualTo(404);
    create("lazy", "cell2").ok();
    write("lazy", "first", ROW).ok();
  }

  @ParameterizedTest
  @CsvSource({"first, cell2, true", "cell2, first, true", "cell2, first, false"})
  void aWriteAfterAMovesLastBackupIsKeptByTheDropAndMissedByTheRestore(
      String from, String to, boolean ofItAlone) {
    String name = "late-" + from + "-" + ofItAlone;
    Path early = dir.resolve("early");
    create(name, from).ok();
    write(name, "early", bulk("early")).ok();
    (ofItAlone ? in(from, name) : in(from)).ok("backup", early);
    write(name, "late", ROW).ok();
    write(name, "late in bulk", bulk("late")).ok();
    send("DELETE", name, "").ok();

    long id = keptIds(from, name).getFirst();
    assertThat(in(to, name).fails("restore", early)).contains("lacks changes", "--dropped " + id);
    assertThat(in(to, name).fails("restore", early, "--as=other")).contains("lacks changes");
    assertThat(send("GET", name, "").status()).isEqualTo(404);

    Path last = ofItAlone ? early : dir.resolve("last");
    in(from, name).ok("backup", last, "--dropped", id);
    in(to, name).ok("restore", last);
    assertThat(rowsOf(name)).isEqualTo(2 * BULK_ROWS + 1);
  }

  @Test
  void aCollectionMovesBackAndForthButNotByTheBackupOfAnEarlierMove() {
    create("pendulum", "first").ok();
    List<String> cells = List.of("first", "cell2", "first", "cell2");
    for (int move = 0; move < 3; move++) {
      Path backup = dir.resolve("move-" + move);
      write("pendulum", "write-" + move, "{\"id\": \"row-%d\"}".formatted(move)).ok();
      in(cells.get(move), "pendulum").ok("backup", backup, "--drop");
      Cli target = in(cells.get(move + 1), "pendulum");
      if (move > 0) {
        assertThat(target.fails("restore", dir.resolve("move-" + (move - 1))))
            .contains("a later collection pendulum");
      }
      target.ok("restore", backup);
    }
    assertThat(rowsOf("pendulum")).isEqualTo(3);
  }

  @Test
  void aNamesakeThatIsDiscardedHidesNoLateWrite() {
    create("twice", "first").ok();
    in("first", "twice").ok("backup", dir);
    write("twice", "late", ROW).ok();
    send("DELETE", "twice", "").ok();
    create("twice", "cell2").ok();
    new Cli(List.of("--url=" + cluster.url())).ok("drop", "twice", "--discard-changes");

    assertThat(keptIds("cell2", "twice")).isEmpty();
    assertThat(in("cell2", "twice").fails("restore", dir)).contains("lacks changes");
  }

  @Test
  void aSpoiledCollectionIsRepairedInItsCellAndMovedOnlyByDiscardingItsChanges() {
    create("spoiled", "cell2").ok();
    in("cell2", "spoiled").ok("backup", dir);
    write("spoiled", "junk", bulk("junk")).ok();
    send("DELETE", "spoiled", "").ok();
    Path folder = storeOf("cell2").resolve(keptIds("cell2", "spoiled").getFirst().toString());

    in("cell2", "spoiled").ok("restore", dir, "--as=repaired");
    assertThat(rowsOf("repaired")).isZero();
    assertThat(folder).isNotEmptyDirectory();

    in("first", "spoiled").ok("restore", dir, "--discard-changes");
    assertThat(rowsOf("spoiled")).isZero();
    assertThat(keptIds("cell2", "spoiled")).isEmpty();
    Eventually.holds(() -> assertThat(folder.toFile().list()).isNullOrEmpty());
  }

  @Test
  void aCheckpointIsDiscardedByItsId() {
    create("unwanted", "first").ok();
    send("DELETE", "unwanted", "").ok();
    long id = keptIds("first", "unwanted").getFirst();
    assertThat(coordinatorsOf("first").ok("dropped")).contains("unwanted", "24 h more");

    coordinatorsOf("first").ok("dropped", "--discard", id);

    assertThat(coordinatorsOf("first").fails("dropped", "--discard", id)).contains("keeps no");
    assertThat(in("first", "unwanted").fails("backup", dir, "--dropped", id)).contains("keep no");
  }

  @Test
  void aRollbackThatFoundNoCheckpointCanBeSentAgainOnceThatIsSet() {
    SetUp.run(() -> create("undone", "first").ok());
    in("first", "undone").ok("backup", dir, "--drop");
    in("cell2", "undone").ok("restore", dir);

    assertThat(rollBack("undone", "back").status()).isEqualTo(404);
    send("PUT", "undone/checkpoints/good", "{}").ok();
    rollBack("undone", "back").ok();
  }

  @Test
  void aMovedCollectionHasItsRowsKeysAndFences() {
    SetUp.run(() -> create("shop", "first").ok());
    JsonNode saved = write("shop", "saved", ROW).ok();
    send("POST", "shop/fence", "{\"keys\": [\"fenced\"]}").ok();

    in("first", "shop").ok("backup", dir, "--drop");
    assertThat(write("shop", "between", ROW).status()).isEqualTo(404);
    assertThat(rollBack("shop", "back").status()).isEqualTo(404);
    in("cell2", "shop").ok("restore", dir);

    assertThat(write("shop", "between", ROW).body()).contains("has been fenced");
    assertThat(rollBack("shop", "back").body()).contains("has been fenced");
    assertThat(write("shop", "saved", ROW).ok()).isEqualTo(saved);
    assertThat(write("shop", "fenced", ROW).status()).isEqualTo(409);
    assertThat(send("POST", "shop/search", "{}").ok().get("total").asInt()).isEqualTo(1);
  }
}
