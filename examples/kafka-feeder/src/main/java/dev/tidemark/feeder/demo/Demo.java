package dev.tidemark.feeder.demo;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.feeder.Feeder;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Release;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A broker, a local cluster, shops that change all the time, and feeders between them. */
public final class Demo implements AutoCloseable {
  private static final int PARTITIONS = 3;
  private static final long MICROS_BETWEEN_CHANGES = 500;
  private static final String QUICK_START = "-XX:TieredStopAtLevel=1";

  final TidemarkClient client;
  final Shops shops;
  final Broker broker;
  private final Path dir;
  private final LocalCluster cluster;
  private final List<String> urls;
  private final ScheduledExecutorService changes = Executors.newSingleThreadScheduledExecutor();
  private final List<Process> feeders = new CopyOnWriteArrayList<>();

  /** Empties {@code dir}, and keeps all data and logs there. */
  Demo(Path launcher, Path dir) throws IOException {
    this.dir = dir;
    Trees.delete(dir);
    ClusterOptions options = LocalCluster.in(dir.resolve("cluster")).release(Release.of(launcher));
    for (Role role : Role.values()) {
      options.jvmFlags(role, QUICK_START);
    }
    cluster = options.workers(1).nodes(2).memory(256 << 20).start();
    urls = cluster.urls().stream().map(URI::toString).toList();
    client = TidemarkClient.builder(urls).build();
    broker = new Broker(dir.resolve("broker"));
    broker.createTopic(Shops.TOPIC, PARTITIONS);
    Files.writeString(dir.resolve("kafka.properties"), "bootstrap.servers=" + broker.address());
    shops = new Shops(broker.address());
    Runtime.getRuntime().addShutdownHook(new Thread(this::killFeeders));
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    try (var demo = new Demo(Path.of(args[0]), Path.of(args[1]))) {
      Shops.NAMES.forEach(demo::createShop);
      demo.startChanges();
      Process feeder = demo.startFeeder("feeder");
      System.out.printf(
          """
          Kafka is at %s, and Tidemark's console at %s. Ctrl-C stops both. Try:
            curl %2$s/v1/collections/shop-0/search -d '{"sort": [{"field": "cents"}], "limit": 3}'
          """,
          demo.broker.address(), demo.cluster.url());
      while (!feeder.waitFor(Duration.ofSeconds(5))) {
        System.out.printf("%,d records are saved.%n", demo.progress(Shops.NAMES));
      }
      System.out.println("The feeder has stopped. Its log is " + demo.dir.resolve("feeder.log"));
    }
  }

  void createShop(String name) {
    List<Field> fields =
        List.of("cents", "stock", "offer").stream()
            .map(it -> Field.of(it, FieldType.LONG))
            .toList();
    client.admin().create(name, CreateRequest.of(2, 2, fields));
  }

  void startChanges() {
    var _ =
        changes.scheduleWithFixedDelay(
            shops::changeOne, 0, MICROS_BETWEEN_CHANGES, TimeUnit.MICROSECONDS);
  }

  void stopChanges() {
    changes.close();
  }

  /** Its bookmarks are in the folder of this name, and its log is beside that. */
  Process startFeeder(String name) throws IOException {
    Process feeder = feeder(dir, Shops.TOPIC, name, urls).start();
    feeders.add(feeder);
    return feeder;
  }

  static ProcessBuilder feeder(Path dir, String topic, String name, List<String> urls) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx256m", QUICK_START, "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Feeder.class.getName(), topic, "kafka.properties", name));
    command.addAll(urls);
    return new ProcessBuilder(command)
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(name + ".log").toFile()));
  }

  void killFeeders() {
    feeders.forEach(feeder -> feeder.destroyForcibly().onExit().join());
  }

  /** The highest position that these collections have saved of each partition, added up. */
  long progress(List<String> collections) {
    var highest = new HashMap<String, Long>();
    for (String name : collections) {
      client.admin().status(name).sources().forEach((it, at) -> highest.merge(it, at, Math::max));
    }
    return highest.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() {
    try (cluster;
        client;
        broker;
        shops;
        changes) {
      killFeeders();
    }
  }
}
