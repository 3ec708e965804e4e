package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Json;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.known.KnownBug;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opaque collections, served by {@link SumEngine} beside each node. */
class OwnEngineTest {
  private static final String QUERY = "/v1/collections/crashes/query";

  private static LocalCluster cluster;
  private static TidemarkClient client;

  @TempDir Path dir;

  @BeforeAll
  static void start() {
    String command =
        SumEngine.command(SumEngine.Flaw.NONE).stream()
            .map(word -> "'" + word + "'")
            .collect(Collectors.joining(" "));
    cluster =
        Clusters.named("own-engine")
            .nodes(2)
            .arguments(Role.NODE, "--engine=sum=" + command)
            .start();
    client = Clusters.client(cluster);
    create("probe");
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void servesSealsSwapsAndCompactionsAndFreesWhatTheyReplace() throws IOException {
    create("sums");
    seal("sums", segment("sums", 0, 1), segment("sums", 1, 20));
    assertThat(sum("sums", seal("sums", segment("sums", 0, 300)))).isEqualTo(321);

    List<Piece> first = pieces("sums").stream().filter(it -> it.shards().contains(0)).toList();
    for (long number : List.of(4_000L, 50_000L)) {
      var index =
          new Index("extra", new IndexSettings.Opaque(Map.of("n", number)), upload("sums", number));
      submit("sums", new Change.Swap(first.getFirst().id(), index));
      Eventually.settled(client, "sums");
      assertThat(sum("sums", 0)).isEqualTo(321 + number);
    }

    List<Change.Input> inputs =
        first.stream().map(it -> new Change.Input(it.id(), it.shards())).toList();
    submit("sums", new Change.Compact(inputs, List.of(segment("sums", 0, 1, 300)), false));
    assertThat(Eventually.settled(client, "sums").bytes()).isEqualTo(2 << 20);
    assertThat(sum("sums", 0)).isEqualTo(321);
  }

  @Test
  void oneIsRestoredUnderAnotherNameAndItsPipelineGoesOn() throws IOException {
    create("saved");
    seal("saved", segment("saved", 0, 1), segment("saved", 1, 20));
    var cli =
        new Cli(
            List.of(
                "--coordinators=" + cluster.process("c1").address(),
                "--store=" + cluster.dir().resolve("store")));
    cli.ok("backup", dir.resolve("backup"));
    client.admin().drop("saved");
    cli.ok("restore", dir.resolve("backup"), "--collection=saved", "--as=restored");

    assertThat(sum("restored", seal("restored", segment("restored", 0, 300)))).isEqualTo(321);
    assertThat(Eventually.settled(client, "restored").bytes()).isEqualTo(3 << 20);
    client.admin().drop("restored");
  }

  @Test
  void oneSealAddsAndRemovesSegmentsAndIndexesAlsoInACopyThatFollows() throws IOException {
    create("atomic");
    seal("atomic", segment("atomic", 0, 1), segment("atomic", 1, 20));
    var first = new Reindex(2, List.of(index("a", upload("atomic", 300))), List.of());
    assertThat(
            sum("atomic", submit("atomic", new Change.Seal(List.of(), List.of(), List.of(first)))))
        .isEqualTo(321);
    String draft =
        client.admin().createDraft("atomic", "next", DraftRequest.CURRENT.following()).name();
    Eventually.settled(client, draft);

    var second = new Reindex(2, List.of(index("b", upload("atomic", 4_000))), List.of("a"));
    var all = new Change.Seal(List.of(segment("atomic", 0, 50_000)), List.of(1L), List.of(second));
    assertThat(sum("atomic", submit("atomic", all))).isEqualTo(54_020);
    assertThat(Eventually.settled(client, "atomic").bytes()).isEqualTo(3 << 20);

    long change = client.admin().publish("atomic", "next", PublishRequest.DEFAULTS);
    assertThat(sum("atomic", change)).isEqualTo(54_020);
    List<Long> ids = pieces("atomic").stream().map(Piece::id).toList();
    assertThat(sum("atomic", submit("atomic", new Change.Seal(List.of(), ids, List.of()))))
        .isZero();
    assertThat(sum("atomic", client.admin().rollback("atomic", "before-" + change)))
        .isEqualTo(54_020);
    client.admin().drop("atomic");
  }

  @Test
  void aSealWhoseIndexItRefusesRemovesNothingAndIsWithdrawnWhole() throws IOException {
    create("undone");
    long served = seal("undone", segment("undone", 0, 1), segment("undone", 1, 20));
    Index bad = index("a", upload("undone", Files.writeString(dir.resolve("bad"), "no number")));
    var reindex = new Reindex(2, List.of(bad), List.of());
    long change = submit("undone", new Change.Seal(List.of(), List.of(1L), List.of(reindex)));

    awaitRemedy("undone", "`tidemark segment withdraw undone " + change);
    assertThat(sum("undone", served)).isEqualTo(21);
    submit("undone", new Change.Withdraw(change));
    assertThat(sum("undone", seal("undone", segment("undone", 0, 300)))).isEqualTo(321);
    client.admin().drop("undone");
  }

  @Test
  void anOnDemandCollectionWakesWithTheSealsThatItSleptThrough() throws IOException {
    client
        .admin()
        .create(
            "sleeper",
            CreateRequest.opaque(2, 2, "sum", Map.of()).withResidency(Residency.ON_DEMAND));
    seal("sleeper", segment("sleeper", 0, 1), segment("sleeper", 1, 20));
    seal("sleeper", segment("sleeper", 0, 300));
    CollectionStatus status = client.admin().status("sleeper");
    assertThat(status.state()).isEqualTo(State.ASLEEP);
    assertThat(status.problems()).isEmpty();

    assertThat(sum("sleeper", 0)).isEqualTo(321);
    client.admin().drop("sleeper");
  }

  @Test
  void openGivesTheMetadataOfSegmentsAndIndexes() throws IOException {
    create("noted");
    String seal =
        """
        {"type": "seal", "segments": [{"shards": "1", "rows": %s, "metadata": {"n": %s}}]}""";
    String rows = Json.MAPPER.writeValueAsString(upload("noted", 0));
    submit("noted", Json.MAPPER.readValue(seal.formatted(rows, 7), Change.class));
    var index =
        new Index("a", new IndexSettings.Opaque(Map.of()), upload("noted", 0), Map.of("n", 30));
    var reindex = new Reindex(1, List.of(index), List.of());
    long change = submit("noted", new Change.Seal(List.of(), List.of(), List.of(reindex)));

    assertThat(client.query("noted", EngineQuery.of("metadata", change)).result())
        .hasToString("37");
    assertThat(pieces("noted").getFirst().content().metadata()).isEqualTo(Map.of("n", 7));
    String more = Json.MAPPER.writeValueAsString(upload("noted", 0));
    String exact = "0.12345678901234567890123";
    sum("noted", submit("noted", Json.MAPPER.readValue(seal.formatted(more, exact), Change.class)));
    assertThat(Json.MAPPER.writeValueAsString(pieces("noted"))).contains(exact);
    String large = seal.formatted(rows, '"' + "x".repeat(1_024) + '"');
    refused(() -> submit("noted", Json.MAPPER.readValue(large, Change.class)), "limit is 1024");
    client.admin().drop("noted");
  }

  @Test
  void aPinnedVersionIsReadFromAnyNodeAfterItsSegmentsAreFreed() throws IOException {
    create("pinned");
    long change = seal("pinned", segment("pinned", 0, 1), segment("pinned", 1, 20));
    EngineAnswer first = client.query("pinned", EngineQuery.of("sum", change).pinned());
    var replace = new Change.Seal(List.of(segment("pinned", 0, 300)), List.of(1L), List.of());
    assertThat(sum("pinned", submit("pinned", replace))).isEqualTo(320);
    assertThat(Eventually.settled(client, "pinned").bytes()).isEqualTo(2 << 20);

    String path = "/v1/collections/pinned/query";
    EngineQuery again = EngineQuery.of("sum", 0).at(first);
    for (LocalProcess node : cluster.nodes()) {
      assertThat(
              new Http(node.url())
                  .post(path, Json.MAPPER.writeValueAsString(again.pinned()))
                  .body())
          .contains("\"result\":21,", first.cursor());
    }
    EngineAnswer last = client.query("pinned", again);
    assertThat(last.version()).isEqualTo(first.version());
    assertThat(last.result()).hasToString("21");
    assertThat(last.cursor()).isNull();

    var http = new Http(cluster.url());
    String other = "{\"query\": \"sum\", \"cursor\": \"%s\"}";
    assertThat(http.post(path, other.formatted("nonsense")).status()).isEqualTo(400);
    assertThat(http.post(path, other.formatted(first.cursor() + "0")).status()).isEqualTo(410);
    client.admin().drop("pinned");
  }

  private static Index index(String name, StoredObject object) {
    return new Index(name, new IndexSettings.Opaque(Map.of()), object);
  }

  @Test
  void itsDraftsArePublishedAndRolledBack() throws IOException {
    create("drafted");
    seal("drafted", segment("drafted", 0, 1), segment("drafted", 1, 2));
    String draft =
        client.admin().createDraft("drafted", "next", DraftRequest.EMPTY.withShards(3)).name();
    assertThat(sum(draft, seal(draft, segment(draft, 0, 10), segment(draft, 2, 20)))).isEqualTo(30);
    assertThat(sum("drafted", 0)).isEqualTo(3);

    long change = client.admin().publish("drafted", "next", PublishRequest.DEFAULTS);
    assertThat(sum("drafted", change)).isEqualTo(30);
    assertThat(sum("drafted", seal("drafted", segment("drafted", 2, 100)))).isEqualTo(130);
    assertThat(sum("drafted", client.admin().rollback("drafted", "before-" + change))).isEqualTo(3);
    refused(
        () -> client.admin().createDraft("drafted", "next", DraftRequest.CURRENT.withShards(3)),
        "start from empty");
    client.admin().drop("drafted");
  }

  @Test
  void aPipelinesPositionIsSavedWithEachKindOfChange() throws IOException {
    create("stream");
    long id = client.admin().status("stream").id();
    var first = new ChangeRequest(id, new Change.Seal(List.of(segment("stream", 0, 1))));
    var replayed = new ChangeRequest(id, new Change.Seal(List.of(segment("stream", 0, 1))));
    long change = client.submit("stream", first, SourcePosition.parse("feed=7")).change();

    assertThat(client.submit("stream", replayed, SourcePosition.parse("feed=7")))
        .isEqualTo(new WriteResponse(change, true));
    assertThatThrownBy(
            () -> client.submit("stream", replayed, SourcePosition.parse("feed=9; after=8")))
        .hasMessageContaining("feed is at 7");
    assertThat(sum("stream", change)).isEqualTo(1);

    Piece piece = pieces("stream").getFirst();
    var removal =
        new Change.Compact(List.of(new Change.Input(piece.id(), piece.shards())), List.of(), false);
    Path file = Files.write(dir.resolve("change"), Json.write(new ChangeRequest(id, removal)));
    Object[] submit = {
      "segment", "submit", "stream", file, "--source=feed=8", "--url=" + cluster.url()
    };
    assertThat(Cli.OFFLINE.ok(submit)).contains("Saved as change");
    assertThat(Eventually.settled(client, "stream").sources()).isEqualTo(Map.of("feed", 8L));
    assertThat(Cli.OFFLINE.ok(submit)).contains("Not saved");
    assertThat(sum("stream", change)).isZero();
    client.admin().drop("stream");
  }

  @Test
  void theClusterBuildsNothingOfItsOwnForIt() throws IOException {
    create("untouched");
    long last = 0;
    for (int i = 0; i < 20; i++) {
      last = seal("untouched", segment("untouched", 0, 1));
    }
    assertThat(sum("untouched", last)).isEqualTo(20);
    assertThat(Eventually.settled(client, "untouched").segments()).isEqualTo(20);
    client.admin().drop("untouched");
  }

  @Test
  void anEngineThatCrashesOrGrowsCostsNoAnswer() throws IOException {
    create("crashes");
    long change = seal("crashes", segment("crashes", 0, 5), segment("crashes", 1, 6));
    Eventually.settled(client, "crashes");
    for (var fault :
        Map.of("crash", "exited with status 7", "grow", "over its objects' charges").entrySet()) {
      LocalProcess node = cluster.nodes().getFirst();
      Eventually.holds(
          () ->
              assertThat(new Http(node.url()).post(QUERY, "{\"query\": \"sum\"}").status())
                  .isEqualTo(200));
      new Http(node.url())
          .post(QUERY, "{\"query\": \"" + fault.getKey() + "\", \"timeout_ms\": 500}");
      Eventually.holds(() -> assertThat(logs()).contains(fault.getValue()));
      Eventually.holds(() -> assertThat(sum("crashes", change)).isEqualTo(11));
    }
    long later = seal("crashes", segment("crashes", 0, 100));
    Eventually.holds(() -> assertThat(sum("crashes", later)).isEqualTo(111));
    Eventually.settled(client, "crashes");
  }

  @Test
  void aFileThatWasDamagedOnANodesDiskNeverReachesIt() throws IOException {
    create("damaged");
    long change = seal("damaged", segment("damaged", 0, 987_650));
    Eventually.settled(client, "damaged");
    cluster.nodes().forEach(LocalProcess::kill);
    var damaged = new ArrayList<Path>();
    for (LocalProcess node : cluster.nodes()) {
      try (Stream<Path> files = Files.list(node.dir().resolve("cache"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file).equals("987650\n")) {
            damaged.add(Files.writeString(file, "987651\n"));
          }
        }
      }
    }
    assertThat(damaged).hasSize(2);

    cluster.nodes().forEach(LocalProcess::start);
    cluster.nodes().forEach(LocalProcess::awaitReady);
    Eventually.settled(client, "damaged");
    assertThat(sum("damaged", change)).isEqualTo(987_650);
    client.admin().drop("damaged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsDamagedOrGoneWhenItRestartsIsFetchedAgain(boolean gone) throws IOException {
    create("reloaded");
    seal("reloaded", segment("reloaded", 0, 876_540));
    Eventually.settled(client, "reloaded");
    for (LocalProcess node : cluster.nodes()) {
      try (Stream<Path> files = Files.list(node.dir().resolve("cache"))) {
        for (Path file : files.toList()) {
          if (Files.isRegularFile(file) && Files.readString(file).equals("876540\n")) {
            Files.writeString(file, "876541\n");
            if (gone) {
              Files.delete(file);
            }
          }
        }
      }
      List<ProcessHandle> killed = node.signalChildren("KILL");
      Eventually.holds(() -> assertThat(killed).isNotEmpty().noneMatch(ProcessHandle::isAlive));
    }
    assertThat(sumsOnceEnginesAreBack("reloaded")).containsOnly(876_540L);
    client.admin().drop("reloaded");
  }

  @Test
  @KnownBug(id = "ENGINE-4", fails = "engines that one query killed")
  void aQueryThatKillsOneEngineLeavesTheOtherCopyAlone() throws IOException {
    create("poisoned");
    seal("poisoned", segment("poisoned", 0, 1));
    Eventually.settled(client, "poisoned");
    sumsOnceEnginesAreBack("poisoned");
    int before = logs().split("It exited with status 7", -1).length;
    new Http(cluster.url()).post("/v1/collections/poisoned/query", "{\"query\": \"crash\"}");
    sumsOnceEnginesAreBack("poisoned");
    int killed = logs().split("It exited with status 7", -1).length - before;
    client.admin().drop("poisoned");
    assertThat(killed).as("engines that one query killed").isLessThan(2);
  }

  @Test
  void aQueryThatKillsEnginesStopsBeingRunHoweverOftenItIsSent() throws IOException {
    create("retried");
    seal("retried", segment("retried", 0, 1));
    Eventually.settled(client, "retried");
    sumsOnceEnginesAreBack("retried");
    int before = logs().split("It exited with status 7", -1).length;
    String refusal = "";
    for (int retry = 0; retry < 6; retry++) {
      refusal =
          new Http(cluster.url())
              .post("/v1/collections/retried/query", "{\"query\": \"crash\"}")
              .body();
      awaitEngines();
    }
    int killed = logs().split("It exited with status 7", -1).length - before;
    client.admin().drop("retried");

    assertThat(killed).as("ends of the two engines").isLessThanOrEqualTo(4);
    assertThat(refusal).contains("this query has ended the engine sum");
  }

  @Test
  void twoObjectsThatStartAtOneByteAreBothServed() throws IOException {
    create("nested");
    StoredObject whole = upload("nested", 6, 1_000);
    int crc = StoredObject.checksum(ByteBuffer.wrap("6\n".getBytes(StandardCharsets.UTF_8)));
    var head = new StoredObject(whole.file(), 0, 2, crc, null, whole.charge());
    long change =
        seal(
            "nested",
            new Content(ShardSet.of(0), 0, 0, head, List.of()),
            new Content(ShardSet.of(1), 0, 0, whole, List.of()));

    assertThat(sum("nested", change)).isEqualTo(1_012);
    client.admin().drop("nested");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "no number",
        "" + SumEngine.FAILS_AN_OPEN,
        "" + SumEngine.CRASHES_A_LOAD,
        "" + SumEngine.CRASHES_AN_OPEN
      })
  void aCompactionThatItRefusesGivesWayToAnotherOfTheSameInputs(String text) throws IOException {
    create("refuses");
    seal("refuses", segment("refuses", 0, 1));
    Eventually.settled(client, "refuses");
    Piece piece = pieces("refuses").getFirst();
    var inputs = List.of(new Change.Input(piece.id(), piece.shards()));
    StoredObject bad = upload("refuses", Files.writeString(dir.resolve("bad"), text));
    var output = new Content(ShardSet.of(0), 0, 0, bad, List.of());
    submit("refuses", new Change.Compact(inputs, List.of(output), false));

    var mended = new Change.Compact(inputs, List.of(segment("refuses", 0, 2)), false);
    Eventually.holds(
        () -> assertThatCode(() -> submit("refuses", mended)).doesNotThrowAnyException());
    Eventually.settled(client, "refuses");
    assertThat(sum("refuses", 0)).isEqualTo(2);
    client.admin().drop("refuses");
    awaitEngines();
  }

  @ParameterizedTest
  @ValueSource(strings = {"no number", "" + SumEngine.FAILS_AN_OPEN})
  void aSealThatItRefusesIsNamedAndCanBeWithdrawnOrReplaced(String text) throws IOException {
    create("bad");
    seal("bad", segment("bad", 0, 1));
    Path file = Files.writeString(dir.resolve("bad"), text);
    var first = new Content(ShardSet.of(0), 0, 0, upload("bad", file), List.of());
    var second = new Content(ShardSet.of(0), 0, 0, upload("bad", file), List.of());
    seal("bad", first, segment("bad", 1, 50_000));
    seal("bad", second, segment("bad", 1, 20));
    long last = seal("bad", segment("bad", 0, 300));
    String url = "--url=" + cluster.url();

    awaitRemedy("bad", "`tidemark segment withdraw bad " + (last - 2));
    assertThat(Cli.OFFLINE.run("segment", "withdraw", "bad", last - 3, url).err())
        .contains("not waiting");
    assertThat(Cli.OFFLINE.ok("segment", "withdraw", "bad", last - 2, url)).contains("Withdrawn");
    awaitRemedy("bad", "`tidemark segment withdraw bad " + (last - 1));
    assertThat(sum("bad", last - 2)).isEqualTo(1);
    var inputs = List.of(new Change.Input(4, ShardSet.of(0)));
    submit("bad", new Change.Compact(inputs, List.of(segment("bad", 0, 4_000)), false));

    assertThat(Eventually.settled(client, "bad").bytes()).isEqualTo(4 << 20);
    assertThat(sum("bad", last)).isEqualTo(4_321);
    client.admin().drop("bad");
  }

  private static void awaitRemedy(String collection, String words) {
    Eventually.holds(
        () ->
            assertThat(client.admin().status(collection).waits())
                .extracting(Wait::remedy)
                .anyMatch(it -> it.contains("the engine sum") && it.contains(words)));
  }

  /** A node answers with its neighbour's engine too, so only a seal shows that both are back. */
  private void awaitEngines() throws IOException {
    seal("probe", segment("probe", 0, 0));
    Eventually.settled(client, "probe");
  }

  /** The first answer of each node. */
  private List<Long> sumsOnceEnginesAreBack(String collection) throws IOException {
    var sums = new ArrayList<Long>();
    for (LocalProcess node : cluster.nodes()) {
      Eventually.holds(
          () -> {
            String path = "/v1/collections/" + collection + "/query";
            var reply = new Http(node.url()).post(path, "{\"query\": \"sum\"}");
            assertThat(reply.status()).isEqualTo(200);
            sums.add(Json.REPLIES.readTree(reply.body()).get("result").asLong());
          });
    }
    awaitEngines();
    return sums;
  }

  @Test
  void anEngineThatHangsIsNamedAndReplaced() throws IOException {
    create("hangs");
    seal("hangs", segment("hangs", 0, 1));
    Eventually.settled(client, "hangs");
    LocalProcess node = cluster.nodes().getFirst();
    List<ProcessHandle> hung = node.signalChildren("STOP");
    var passedOn = new Http(node.url()).post("/v1/collections/hangs/query", "{\"query\": \"sum\"}");
    assertThat(passedOn.body()).as("by the other node's engine").contains("\"result\":1");
    long change = seal("hangs", segment("hangs", 1, 2));
    assertThat(sum("hangs", change)).isEqualTo(3);
    Eventually.holds(
        () ->
            assertThat(client.admin().status("hangs").waits())
                .filteredOn(it -> it.object() == null && !it.message().contains("object"))
                .extracting(Wait::message)
                .anyMatch(it -> it.contains("the engine sum") && it.contains(node.id())));
    Eventually.settled(client, "hangs");
    assertThat(hung).isNotEmpty().noneMatch(ProcessHandle::isAlive);
  }

  @Test
  void saysWhatIsWrong() throws IOException {
    refused(
        () -> client.admin().create("no", CreateRequest.opaque(1, 1, "absent", Map.of())),
        "--engine absent=");
    create("strict");
    refused(() -> client.query("strict", EngineQuery.of("product", 0)), "the only query is");
    refused(() -> client.search("strict", SearchRequest.builder().build()), "POST .../query");
    refused(
        () -> client.write("strict", "{\"id\":\"a\"}".getBytes(StandardCharsets.UTF_8), "k"),
        "pipeline");
    refused(() -> client.admin().compact("strict"), "pipeline");
    StoredObject good = upload("strict", 1);
    var undeclared = new StoredObject(good.file(), 0, good.length(), good.crc32c());
    var damaged = new StoredObject(good.file(), 0, good.length(), ~good.crc32c(), null, 1);
    refused(
        () -> seal("strict", new Content(ShardSet.of(0), 0, 0, undeclared, List.of())),
        "lacks its charge");
    refused(
        () -> seal("strict", new Content(ShardSet.of(0), 0, 0, damaged, List.of())), "checksum");
    refused(() -> seal("strict", new Content(ShardSet.all(2), 0, 0, good, List.of())), "one shard");
  }

  private static void refused(ThrowingCallable call, String words) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST));
  }

  private static String logs() throws IOException {
    return Files.readString(cluster.nodes().get(0).log())
        + Files.readString(cluster.nodes().get(1).log());
  }

  private static void create(String name) {
    client.admin().create(name, CreateRequest.opaque(2, 2, "sum", Map.of()));
  }

  private static long sum(String collection, long change) {
    return client.query(collection, EngineQuery.of("sum", change)).result().tree().asLong();
  }

  private static List<Piece> pieces(String collection) {
    return client.admin().currentPieces(collection).pieces();
  }

  private Content segment(String collection, int shard, long... numbers) throws IOException {
    return new Content(ShardSet.of(shard), 0, 0, upload(collection, numbers), List.of());
  }

  private StoredObject upload(String collection, long... numbers) throws IOException {
    return upload(
        collection,
        Files.write(
            dir.resolve("numbers"), LongStream.of(numbers).mapToObj(Long::toString).toList()));
  }

  private static StoredObject upload(String collection, Path file) {
    String object =
        Cli.OFFLINE.ok(
            "segment",
            "upload",
            collection,
            file,
            "--charge=1m",
            "--store=" + cluster.dir().resolve("store"),
            "--url=" + cluster.url());
    return Json.MAPPER.readValue(object, StoredObject.class);
  }

  private static long seal(String collection, Content... segments) {
    return submit(collection, new Change.Seal(List.of(segments)));
  }

  private static long submit(String collection, Change change) {
    long id = client.admin().status(collection).id();
    return client.submit(collection, new ChangeRequest(id, change), UUID.randomUUID().toString());
  }
}
