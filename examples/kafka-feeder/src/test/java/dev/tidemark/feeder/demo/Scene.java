package dev.tidemark.feeder.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;

/** One test's own topic, two shops and feeder. */
final class Scene implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final AtomicInteger NUMBERS = new AtomicInteger();

  final String topic = "topic-" + NUMBERS.incrementAndGet();
  final String shop = "shop-" + topic;
  final String neighbour = shop + "-neighbour";
  final Admin kafka;

  private final Path dir;
  private final Broker broker;
  private final TidemarkClient client;
  private final List<String> urls;
  private final List<Process> feeders = new ArrayList<>();
  private final List<Producer<String, String>> producers = new ArrayList<>();
  private long clock = System.currentTimeMillis();
  String token;

  Scene(Path top, Broker broker, TidemarkClient client, List<String> urls, String token)
      throws IOException {
    this.broker = broker;
    this.client = client;
    this.urls = urls;
    this.token = token;
    dir = Files.createDirectories(top.resolve(topic));
    Files.writeString(
        dir.resolve("kafka.properties"),
        "request.timeout.ms=61000\ndefault.api.timeout.ms=60000\nbootstrap.servers="
            + broker.address());
    kafka = Admin.create(Map.of("bootstrap.servers", broker.address()));
    for (String name : List.of(shop, neighbour)) {
      client.admin().create(name, CreateRequest.of(1, 1, List.of(Field.of("n", FieldType.LONG))));
    }
    createTopic();
  }

  static ConditionFactory patiently() {
    return await().atMost(PATIENCE).dontCatchUncaughtExceptions();
  }

  void createTopic() {
    var wanted = List.of(new NewTopic(topic, 1, (short) 1));
    patiently().ignoreExceptions().untilAsserted(() -> kafka.createTopics(wanted).all().get());
    awaitPartition(0);
  }

  void growTo(int partitions) throws Exception {
    kafka.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all().get();
    awaitPartition(partitions - 1);
  }

  private void awaitPartition(int number) {
    var latest = Map.of(new TopicPartition(topic, number), OffsetSpec.latest());
    patiently().ignoreExceptions().untilAsserted(() -> kafka.listOffsets(latest).all().get());
    newProducer(Map.of());
  }

  /** Later records are sent with it. */
  Producer<String, String> newProducer(Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.put("bootstrap.servers", broker.address());
    settings.put("linger.ms", 0);
    producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
    return producers.getLast();
  }

  /** Each record is a millisecond later than the last. Gives the offset after it. */
  long send(int partition, String key, String lines) throws Exception {
    var record = new ProducerRecord<>(topic, partition, clock++, key, lines.replace('\'', '"'));
    return producers.getLast().send(record).get().offset() + 1;
  }

  long put(int partition, String key, String id, int n) throws Exception {
    return send(partition, key, "{'id': '%s', 'n': %d}".formatted(id, n));
  }

  void expireBelow(int partition, long offset) throws Exception {
    var records = RecordsToDelete.beforeOffset(offset);
    kafka.deleteRecords(Map.of(new TopicPartition(topic, partition), records)).all().get();
  }

  void startFeeder() throws IOException {
    startFeeder(urls, Map.of());
  }

  void startFeeder(List<String> nodes, Map<String, String> environment) throws IOException {
    ProcessBuilder feeder = Demo.feeder(dir, topic, "feeder", nodes);
    feeder.environment().putAll(environment);
    feeder.environment().put("TIDEMARK_TOKEN", token);
    feeders.add(feeder.start());
  }

  void killFeeder() {
    feeders.forEach(feeder -> feeder.destroyForcibly().onExit().join());
  }

  void signalFeeder(String signal) throws Exception {
    String command = "kill -%s %d".formatted(signal, feeders.getLast().pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  String source() throws Exception {
    return kafka.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
        .map(it -> "kafka:" + it.topicId() + ":0")
        .findAny()
        .orElseThrow();
  }

  /** That of partition 0. */
  Path bookmark() throws Exception {
    return Files.createDirectories(dir.resolve("feeder"))
        .resolve(source().replace(':', '-') + ".json");
  }

  /** A row can be served before the feeder has heard that it is saved. */
  void awaitBookmarked() throws Exception {
    Path file = bookmark();
    long saved = client.admin().status(shop).sources().getOrDefault(source(), 0L);
    String position = "/collections/" + shop + "/position";
    patiently()
        .until(
            () ->
                Files.exists(file) && Json.REPLIES.readTree(file).at(position).asLong(0) == saved);
  }

  String log() throws IOException {
    return Files.readString(dir.resolve("feeder.log"));
  }

  void awaitLog(String text) throws IOException {
    awaitWhileFeeding(() -> log().contains(text));
    assertThat(log()).contains(text);
  }

  void awaitStop(String why) throws IOException {
    patiently().until(() -> !feeders.getLast().isAlive());
    assertThat(log()).contains("The feeder has stopped", why);
  }

  void awaitRows(String collection, Map<String, Integer> expected) throws IOException {
    awaitWhileFeeding(() -> rows(collection).equals(expected));
    assertThat(rows(collection)).as(log()).isEqualTo(expected);
  }

  private void awaitWhileFeeding(Callable<Boolean> condition) {
    patiently().until(() -> !feeders.getLast().isAlive() || condition.call());
  }

  /** Each row's {@code n}. */
  Map<String, Integer> rows(String collection) {
    long saved = client.admin().status(collection).saved();
    var search = SearchRequest.builder().minChange(saved).limit(200).timeoutMs(30_000).build();
    return client.search(collection, search).hits().stream()
        .collect(Collectors.toMap(Hit::id, hit -> hit.row().tree().path("n").asInt(0)));
  }

  @Override
  public void close() {
    killFeeder();
    producers.forEach(producer -> producer.close(Duration.ZERO));
    kafka.close(Duration.ZERO);
    Stream.of(shop, neighbour).forEach(client.admin()::drop);
  }
}
