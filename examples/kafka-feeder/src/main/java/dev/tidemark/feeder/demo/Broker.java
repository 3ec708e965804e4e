package dev.tidemark.feeder.demo;

import dev.tidemark.local.Ports;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** Apache Kafka's own server, in this JVM and on loopback ports. */
final class Broker implements AutoCloseable {
  private final String address = freeAddress();
  private final KafkaConfig settings;
  private KafkaRaftServer server;

  Broker(Path dir) throws IOException {
    Path file = Files.createDirectories(dir).resolve("server.properties");
    Files.writeString(
        file,
        """
      node.id=1
      process.roles=broker,controller
      listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@%2$s
      log.dirs=%3$s
      log.index.size.max.bytes=262144
      log.cleaner.backoff.ms=500
      log.cleaner.dedupe.buffer.size=8388608
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      """
            .formatted(address, freeAddress(), dir.resolve("data")));
    String[] format = {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file};
    StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream()));
    settings = KafkaConfig.fromProps(Utils.loadProps(file.toString()));
    server = start(settings);
  }

  private static KafkaRaftServer start(KafkaConfig settings) {
    var server = new KafkaRaftServer(settings, Time.SYSTEM);
    server.startup();
    return server;
  }

  void restartAround(Runnable whileStopped) {
    close();
    whileStopped.run();
    server = start(settings);
  }

  private static String freeAddress() {
    return "127.0.0.1:" + Ports.next(Set.of());
  }

  String address() {
    return address;
  }

  void createTopic(String name, int partitions) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      var topic = new NewTopic(name, partitions, (short) 1);
      admin.createTopics(List.of(topic)).all().toCompletionStage().toCompletableFuture().join();
    }
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }
}
