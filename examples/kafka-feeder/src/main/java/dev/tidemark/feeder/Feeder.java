package dev.tidemark.feeder;

import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds collections from a Kafka topic, with a {@link PartitionReader} for each partition. A
 * record's key names its collection, and its value is one or more lines of a write. It is safe to
 * kill at any moment, and that is how it is stopped.
 */
public final class Feeder {
  private static final Logger LOG = LoggerFactory.getLogger(Feeder.class);
  private static final Duration LOOK_FOR_PARTITIONS = Duration.ofSeconds(30);

  private final Properties kafka = new Properties();
  private final HashSet<String> sources = new HashSet<>();
  private final Path bookmarks;
  private final TidemarkClient tidemark;

  private Feeder(Path kafkaProperties, Path bookmarks, List<String> urls) throws IOException {
    try (Reader file = Files.newBufferedReader(kafkaProperties)) {
      kafka.load(file);
    }
    this.bookmarks = Files.createDirectories(bookmarks);
    tidemark = TidemarkClient.builder(urls).token(System.getenv("TIDEMARK_TOKEN")).build();
  }

  public static void main(String[] args) throws Exception {
    if (args.length < 4) {
      System.err.println("Arguments: TOPIC KAFKA_PROPERTIES BOOKMARK_FOLDER URL...");
      System.exit(2);
    }
    // To go on with the other partitions would hide that one has stopped.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          LOG.error("The feeder has stopped", failure);
          System.exit(1);
        });
    List<String> urls = List.of(args).subList(3, args.length);
    new Feeder(Path.of(args[1]), Path.of(args[2]), urls).follow(args[0]);
  }

  private void follow(String topic) throws InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(kafka)) {
      while (true) {
        try {
          admin.describeTopics(List.of(topic)).allTopicNames().get().values().forEach(this::read);
        } catch (ExecutionException e) {
          if (sources.isEmpty()) {
            throw e;
          }
          LOG.warn("Cannot look for new partitions: {}", e.getMessage());
        }
        Thread.sleep(LOOK_FOR_PARTITIONS);
      }
    }
  }

  private void read(TopicDescription topic) {
    // A topic that is deleted and made again counts its offsets from 0, but has a new id.
    String prefix = "kafka:" + topic.topicId() + ":";
    if (!sources.stream().allMatch(source -> source.startsWith(prefix))) {
      throw new IllegalStateException("the topic was made again while it was being read");
    }
    for (int number = 0; number < topic.partitions().size(); number++) {
      String source = prefix + number;
      if (sources.add(source)) {
        var reader =
            new PartitionReader(
                kafka,
                new TopicPartition(topic.name(), number),
                new SourceWriter(tidemark, source),
                bookmarks.resolve(source.replace(':', '-') + ".json"));
        Thread.ofPlatform().name(source).start(reader::run);
      }
    }
  }
}
