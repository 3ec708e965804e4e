package dev.tidemark.feeder.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.DraftRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Release;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.wire.Tls;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a real broker, the feeder stops where it cannot go on exactly, and nowhere else. */
@Execution(ExecutionMode.CONCURRENT)
class KafkaFaultsTest {
  private static final Path DIR = Path.of("target", "faults").toAbsolutePath();
  private static final Path LAUNCHER = Path.of("../../tidemark");
  private static final String TOKENS = DIR.resolve("tokens.json").toString();
  private static final String EXPIRED = "Kafka no longer has records";

  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static Broker broker;
  private static String writeToken;
  private static String searchToken;

  private Scene scene;
  private String shop;

  @BeforeAll
  static void start() throws Exception {
    Trees.delete(DIR);
    broker = new Broker(DIR.resolve("broker"));
    String adminToken = issue("admin", "*");
    writeToken = issue("write", "shop-*");
    searchToken = issue("search", "shop-*");
    cluster =
        LocalCluster.in(DIR.resolve("cluster"))
            .release(Release.of(LAUNCHER))
            .arguments(Role.NODE, "--tokens=" + TOKENS)
            .workers(1)
            .nodes(1)
            .memory(256 << 20)
            .start();
    client = TidemarkClient.builder(urls()).token(adminToken).build();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
    broker.close();
  }

  @BeforeEach
  void begin() throws IOException {
    beginOn(broker);
  }

  @AfterEach
  void end() {
    scene.close();
  }

  @Test
  void aCompactedTopicIsRefused() throws Exception {
    configure("cleanup.policy", "delete,compact");
    scene.startFeeder();

    scene.awaitStop("is compacted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatWasCompactedForAWhile(boolean leavesEmptyBatches) throws Exception {
    configure("segment.ms", "1");
    configure("min.cleanable.dirty.ratio", "0");
    for (int n = 0; n < 10; n++) {
      if (leavesEmptyBatches) {
        scene.newProducer(Map.of());
      }
      scene.put(0, shop, "p" + n, n);
    }
    configure("cleanup.policy", "compact");
    Scene.patiently().until(this::firstRecordIsGone);
    configure("cleanup.policy", "delete");
    scene.startFeeder();

    scene.awaitStop("A compaction has removed records");
    assertThat(scene.rows(shop)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStopsIfRecordsExpireInAPartitionThatWasEmptyOrIsNew(boolean isNew) throws Exception {
    if (!isNew) {
      scene.growTo(2);
    }
    feedOneRow();
    scene.killFeeder();
    if (isNew) {
      scene.growTo(2);
    }
    scene.expireBelow(1, scene.put(1, scene.neighbour, "lost", 1));
    scene.put(1, scene.neighbour, "left", 1);
    scene.startFeeder();

    scene.awaitStop(EXPIRED);

    Files.delete(Path.of(scene.bookmark().toString().replace("0.json", "1.json")));
    scene.startFeeder();
    scene.awaitRows(scene.neighbour, Map.of("left", 1));
  }

  @Test
  void aTopicThatIsMadeAgainIsSavedOnce() throws Exception {
    client.admin().checkpoint(shop, "empty");
    feedOneRow();
    scene.signalFeeder("STOP");
    scene.kafka.deleteTopics(List.of(scene.topic)).all().get();
    scene.createTopic();
    scene.put(0, shop, "b", 1);
    scene.send(0, shop, "{'id': 'c', '_patch': true, 'n': 2}");
    scene.send(0, shop, "{'id': 'c', '_patch': true, '_upsert': true}");
    scene.signalFeeder("CONT");

    scene.awaitStop("was made again");
    assertThat(scene.rows(shop)).containsOnlyKeys("a");
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1, "b", 1, "c", 0));

    client.admin().rollback(shop, "empty");
    scene.put(0, shop, "d", 1);
    scene.awaitStop(EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void itStopsIfABrokerGivesSavedOffsetsToOtherRecords(boolean runsOn, boolean keepsBookmarks)
      throws Exception {
    Path dir = DIR.resolve("forgetful-" + runsOn + "-" + keepsBookmarks);
    try (var own = new Broker(dir)) {
      scene.close();
      beginOn(own);
      scene.put(0, scene.neighbour, "kept", 1);
      own.restartAround(() -> Trees.copy(dir.resolve("data"), dir.resolve("copy")));
      if (runsOn) {
        // So that the leader's epoch goes back too.
        own.restartAround(() -> {});
      }
      feedOneRow();
      if (runsOn) {
        scene.signalFeeder("STOP");
      } else {
        scene.killFeeder();
      }
      own.restartAround(
          () -> {
            Trees.delete(dir.resolve("data"));
            Trees.copy(dir.resolve("copy"), dir.resolve("data"));
          });
      scene.newProducer(Map.of());
      scene.put(0, shop, "b", 1);
      scene.put(0, shop, "c", 1);
      if (!keepsBookmarks) {
        Files.delete(scene.bookmark());
      }
      if (runsOn) {
        scene.signalFeeder("CONT");
      } else {
        scene.startFeeder();
      }

      scene.awaitStop("Kafka has lost the end");
      assertThat(scene.rows(shop)).containsOnlyKeys("a");
    }
  }

  @Test
  void recordsInSeveralPartitionsAreSavedInTheOrderOfTheirTimes() throws Exception {
    client.admin().checkpoint(shop, "empty");
    scene.growTo(3);
    var random = new SplittableRandom(1);
    var counts = new HashMap<String, Integer>();
    for (int record = 0; record < 150; record++) {
      String id = "p" + random.nextInt(20);
      int n = counts.merge(id, 1, Integer::sum);
      // The two keys swap partitions, and then producers disagree on where they go.
      int partition = record < 100 ? record / 50 * 2 : random.nextInt(3);
      scene.send(partition, shop, count(id, n));
      scene.send(2 - partition, scene.neighbour, count(id, n));
    }
    scene.startFeeder();
    scene.awaitRows(shop, counts);
    scene.awaitRows(scene.neighbour, counts);

    client.admin().rollback(shop, "empty");
    scene.send(1, shop, count("p0", counts.merge("p0", 1, Integer::sum)));
    scene.awaitRows(shop, counts);
  }

  @Test
  void aKeysFirstRecordInANewPartitionShowsARollbackInItsOldOne() throws Exception {
    client.admin().checkpoint(shop, "empty");
    scene.growTo(2);
    feedOneRow();
    client.admin().rollback(shop, "empty");
    scene.send(1, shop, count("a", 2));

    scene.awaitRows(shop, Map.of("a", 2));
  }

  @Test
  void aMovedKeyWaitsForRecordsThatAnOpenTransactionHides() throws Exception {
    scene.growTo(2);
    Producer<String, String> open = transactional();
    open.beginTransaction();
    scene.put(0, scene.neighbour, "a", 1);
    scene.newProducer(Map.of());
    scene.send(0, shop, count("a", 1));
    scene.send(1, shop, count("a", 2));
    scene.startFeeder();
    scene.awaitLog("open transaction");
    open.commitTransaction();

    scene.awaitRows(shop, Map.of("a", 2));
  }

  @Test
  void soDoesAKeyThatSeemsToStayInItsPartition() throws Exception {
    scene.growTo(2);
    feedOneRow();
    Producer<String, String> open = transactional();
    open.beginTransaction();
    scene.send(1, shop, count("a", 2));
    scene.newProducer(Map.of());
    scene.send(0, shop, count("a", 3));
    scene.awaitLog("open transaction");
    open.commitTransaction();

    scene.awaitRows(shop, Map.of("a", 3));
  }

  @Test
  void keysOfDraftsAndKeysOutsideTheTokenStopNobody() throws Exception {
    client.admin().createDraft(shop, "nightly", DraftRequest.EMPTY);
    scene.put(0, shop + "/nightly", "x", 1);
    scene.put(0, "shop_1", "x", 1);
    feedOneRow();
    scene.awaitLog("Passed over the records of shop_1");
    scene.killFeeder();
    scene.put(0, shop, "a", 2);
    scene.startFeeder();

    scene.awaitRows(shop, Map.of("a", 2));
    assertThat(scene.log()).contains("Skipped offset 0");
    assertThat(scene.rows(shop + "/nightly")).isEmpty();
  }

  @Test
  void aCompressedBacklogMayUnpackToMoreThanTheHeap() throws Exception {
    scene.newProducer(Map.of("compression.type", "zstd"));
    String padding = " ".repeat(900_000);
    for (int n = 1; n <= 300; n++) {
      scene.send(0, shop, count("a", n));
      scene.send(0, "shop-gone", count("a", n) + padding);
    }
    scene.startFeeder();

    scene.awaitRows(shop, Map.of("a", 300));
    assertThat(scene.log()).doesNotContain("ERROR");
  }

  @Test
  void itTrustsTheAuthorityThatItsEnvironmentNames() throws Exception {
    run("certs", DIR.resolve("certs").toString(), "127.0.0.1");
    var tls = new Tls(DIR.resolve("certs/127.0.0.1"));
    SSLContext context = ((JdkSslContext) tls.publicServer()).context();
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (var node = context.getServerSocketFactory().createServerSocket(0, 1, loopback)) {
      node.setSoTimeout(120_000);
      scene.put(0, shop, "a", 1);
      scene.startFeeder(
          List.of("https://127.0.0.1:" + node.getLocalPort()),
          Map.of("TIDEMARK_CA", tls.authority().toString()));

      try (Socket call = node.accept()) {
        assertThat(call.getInputStream().readNBytes(8)).asString(UTF_8).isEqualTo("GET /v1/");
      }
    }
  }

  @Test
  void itWaitsForKafkaAtItsStartToo() throws Exception {
    scene.kafka.deleteTopics(List.of(scene.topic)).all().get();
    Scene.patiently().until(() -> !scene.kafka.listTopics().names().get().contains(scene.topic));
    scene.startFeeder();
    scene.awaitLog("Will ask Kafka again");
    scene.createTopic();
    scene.put(0, shop, "a", 1);

    scene.awaitRows(shop, Map.of("a", 1));
  }

  @Test
  void aTokenThatMayNotWriteSkipsNothing() throws Exception {
    scene.put(0, shop, "a", 1);
    scene.token = searchToken;
    scene.startFeeder();
    scene.awaitStop("role");

    scene.token = writeToken;
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayHoldsARecordThatWasSavedAndSkipsOneThatNeverWas(boolean givenUp) throws Exception {
    Field stock = Field.of("stock", FieldType.LONG);
    client.admin().checkpoint(shop, "empty");
    client.admin().addField(shop, stock);
    scene.send(0, shop, "{'id': 'bad', 'n': 'free'}");
    scene.send(0, shop, "{'id': 'a', 'n': 1, 'stock': 4}");
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1));
    scene.awaitBookmarked();
    client.admin().rollback(shop, "empty");
    scene.send(0, shop, "{'id': 'b', 'n': 1, 'stock': 4}");
    scene.awaitLog("Tidemark-Source: " + scene.source() + "=2");
    scene.put(0, shop, "c", 1);
    scene.put(0, scene.neighbour, "a", 1);
    scene.awaitRows(scene.neighbour, Map.of("a", 1));
    assertThat(scene.rows(shop)).isEmpty();

    if (givenUp) {
      client.write(shop, new Batch().delete("none"), new SourcePosition(scene.source(), 2, null));
      scene.awaitRows(shop, Map.of("c", 1));
    } else {
      client.admin().addField(shop, stock);
      scene.awaitRows(shop, Map.of("a", 1, "b", 1, "c", 1));
    }
  }

  @Test
  void itAlsoHoldsOneThatWasSavedAndRolledBackWhileItWasDown() throws Exception {
    feedOneRow();
    scene.killFeeder();
    scene.send(0, shop, "no JSON");
    saveUnseenAndRollBack();
    scene.startFeeder();
    scene.awaitLog("\"stock\"");
    assertThat(scene.log()).contains("Skipped offset 1").doesNotContain("Skipped offset 2");
    scene.killFeeder();
    client.admin().addField(shop, Field.of("stock", FieldType.LONG));
    scene.startFeeder();

    scene.awaitRows(shop, Map.of("a", 1, "b", 1));
  }

  @Test
  void aRollbackBeforeItsLastWriteMakesItHoldNoBadRecord() throws Exception {
    feedOneRow();
    client.admin().checkpoint(shop, "good");
    client.admin().rollback(shop, "good");
    scene.put(0, shop, "a", 2);
    scene.awaitRows(shop, Map.of("a", 2));
    scene.awaitBookmarked();
    scene.killFeeder();
    client.write(shop, new Batch().delete("none"));
    scene.send(0, shop, "{'id': 'bad', 'n': 'free'}");
    scene.put(0, shop, "a", 3);
    scene.startFeeder();

    scene.awaitRows(shop, Map.of("a", 3));
  }

  @Test
  void aFeederWithoutBookmarksHoldsARecordThatAnotherHadSaved() throws Exception {
    saveUnseenAndRollBack();
    scene.startFeeder();
    scene.awaitLog("\"stock\"");

    assertThat(scene.log()).doesNotContain("Skipped");
  }

  @Test
  void aFeederWithoutBookmarksSkipsABadRecordThatNoRollbackRemoved() throws Exception {
    client.admin().checkpoint(shop, "empty");
    client.admin().rollback(shop, "empty");
    scene.send(0, shop, "{'id': 'bad', 'n': 'free'}");
    feedOneRow();

    assertThat(scene.log()).contains("Skipped offset 0");
  }

  @Test
  void transactionsLeaveNoGapThatStopsIt() throws Exception {
    Producer<String, String> producer = transactional();
    producer.beginTransaction();
    scene.put(0, shop, "aborted", 1);
    producer.abortTransaction();
    producer.beginTransaction();
    long marker = scene.put(0, shop, "a", 1);
    producer.commitTransaction();
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1));
    scene.awaitBookmarked();
    scene.killFeeder();
    scene.expireBelow(0, marker + 1);
    scene.startFeeder();
    producer.beginTransaction();
    scene.put(0, shop, "b", 1);
    producer.commitTransaction();

    scene.awaitRows(shop, Map.of("a", 1, "b", 1));
  }

  @Test
  void aQuietShopCanGoBackToAPositionThatHasExpired() throws Exception {
    feedOneRow();
    client.admin().checkpoint(shop, "quiet");
    long start = scene.put(0, scene.neighbour, "a", 1);
    scene.put(0, shop, "b", 1);
    scene.awaitRows(shop, Map.of("a", 1, "b", 1));
    scene.awaitRows(scene.neighbour, Map.of("a", 1));
    scene.expireBelow(0, start);
    client.admin().rollback(shop, "quiet");
    scene.put(0, shop, "c", 1);

    scene.awaitRows(shop, Map.of("a", 1, "b", 1, "c", 1));
  }

  @Test
  void aBookmarkOfFormat1StillShowsWhatIsNeeded() throws Exception {
    client.admin().checkpoint(shop, "empty");
    scene.expireBelow(0, scene.put(0, shop, "a", 1));
    scene.put(0, shop, "b", 1);
    client.write(
        shop, new Batch().put("a", Map.of("n", 1)), new SourcePosition(scene.source(), 1, 0L));
    Files.writeString(
        scene.bookmark(),
        "{\"offset\":2,\"positions\":{\"%1$s\":2},\"firsts\":{\"%1$s\":0}}".formatted(shop));
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1, "b", 1));

    client.admin().rollback(shop, "empty");
    scene.put(0, shop, "c", 1);
    scene.awaitStop(EXPIRED);
  }

  private void beginOn(Broker kafka) throws IOException {
    scene = new Scene(DIR, kafka, client, urls(), writeToken);
    shop = scene.shop;
  }

  private void feedOneRow() throws Exception {
    scene.put(0, shop, "a", 1);
    scene.startFeeder();
    scene.awaitRows(shop, Map.of("a", 1));
    scene.awaitBookmarked();
  }

  /** As another feeder would, or this one if it was killed before the answer. */
  private void saveUnseenAndRollBack() throws Exception {
    client.admin().checkpoint(shop, "good");
    client.admin().addField(shop, Field.of("stock", FieldType.LONG));
    long end = scene.send(0, shop, "{'id': 'b', 'n': 1, 'stock': 4}");
    client.write(
        shop,
        new Batch().put("b", Map.of("n", 1, "stock", 4)),
        new SourcePosition(scene.source(), end, null));
    client.admin().rollback(shop, "good");
  }

  /** A row reaches {@code n} only if its records take effect in order. */
  private static String count(String id, int n) {
    return "{'id': '%s', '_patch': true, '_upsert': %s, 'n': %d, '_if': [{'field': 'n', 'eq': %d}]}"
        .formatted(id, n == 1, n, n - 1);
  }

  private Producer<String, String> transactional() {
    Producer<String, String> producer =
        scene.newProducer(
            Map.of("transactional.id", scene.topic, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    return producer;
  }

  private void configure(String setting, String value) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scene.topic);
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    scene.kafka.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    Scene.patiently()
        .until(
            () ->
                scene.kafka.describeConfigs(List.of(topic)).all().get().values().stream()
                    .allMatch(config -> config.get(setting).value().startsWith(value)));
  }

  private boolean firstRecordIsGone() {
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address());
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      var partition = new TopicPartition(scene.topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      var records = consumer.poll(Duration.ofSeconds(10)).records(partition);
      return !records.isEmpty() && records.getFirst().offset() > 0;
    }
  }

  private static List<String> urls() {
    return cluster.urls().stream().map(URI::toString).toList();
  }

  private static String issue(String role, String collections) throws Exception {
    return run("token", "issue", TOKENS, role, "--role=" + role, "--collections=" + collections);
  }

  private static String run(String... arguments) throws Exception {
    var launcher = new ProcessBuilder(LAUNCHER.toString());
    launcher.command().addAll(List.of(arguments));
    Process command = launcher.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = command.inputReader().readAllAsString().strip();
    assertThat(command.waitFor()).isZero();
    return output;
  }
}
