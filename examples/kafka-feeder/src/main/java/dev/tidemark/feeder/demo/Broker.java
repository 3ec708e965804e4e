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
  private final KafkaRaftServer server;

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
      """
            .formatted(address, freeAddress(), dir.resolve("data")));
    String[] format = {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file};
    StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream()));
    server =
        new KafkaRaftServer(KafkaConfig.fromProps(Utils.loadProps(file.toString())), Time.SYSTEM);
    server.startup();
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
