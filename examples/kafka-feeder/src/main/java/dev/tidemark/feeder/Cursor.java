package dev.tidemark.feeder;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads what any partition has at any offset now. */
final class Cursor {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private final PollLimit limit = new PollLimit();
  private final Supplier<Consumer<String, byte[]>> connect;
  private Consumer<String, byte[]> consumer;
  private final Map<TopicPartition, Long> prefetched = new HashMap<>();

  private Cursor(Properties kafka, Map<String, String> more) {
    var settings = new HashMap<>(more);
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "0");
    connect = () -> consumer(kafka, settings, limit);
    consumer = connect.get();
  }

  static Cursor ofChunks(Properties kafka) {
    return new Cursor(kafka, Map.of());
  }

  /** A broker sends one whole batch of records, and no more, if that is over the limit. */
  static Cursor ofSingleBatches(Properties kafka, IsolationLevel isolation) {
    return new Cursor(
        kafka,
        Map.of(
            ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
            "1",
            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
            isolation.toString()));
  }

  /** One that joins no group, and never moves by itself. */
  static Consumer<String, byte[]> consumer(
      Properties kafka, Map<String, String> more, PollLimit limit) {
    var settings = new Properties();
    settings.setProperty(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "10000");
    settings.putAll(kafka);
    settings.keySet().removeIf(key -> key.toString().startsWith("group."));
    settings.setProperty(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    settings.setProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.setProperty(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.setProperty(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    settings.putAll(more);
    return Bootstrap.onceResolved(
        () -> new KafkaConsumer<>(settings, new StringDeserializer(), limit));
  }

  /**
   * Replaces a consumer that has stalled, or that may be asking a former leader. After Kafka has
   * started on older disks, its leader epochs are lower, and a consumer that has seen higher ones
   * ignores it ({@code KafkaFaultsTest}).
   */
  static Consumer<String, byte[]> replace(
      Consumer<String, byte[]> stalled, Supplier<Consumer<String, byte[]>> connect) {
    stalled.close(CloseOptions.timeout(Duration.ZERO));
    return connect.get();
  }

  /** Gives a chunk of at least one offset, that passes {@code maxBytes} by at most one record. */
  Chunk read(TopicPartition partition, long from, long maxBytes) {
    consumer.assign(List.of(partition));
    if (Objects.equals(prefetched.get(partition), from)) {
      // The consumer fetched this ahead at its last poll, and the log may have changed since.
      var _ = fetch(partition, from, maxBytes);
    }
    return fetch(partition, from, maxBytes);
  }

  private Chunk fetch(TopicPartition partition, long from, long maxBytes) {
    consumer.seek(partition, from);
    List<ConsumerRecord<String, byte[]>> records;
    try {
      records = limit.poll(consumer, PATIENCE, maxBytes).records(partition);
    } catch (OffsetOutOfRangeException e) {
      consumer = replace(consumer, connect);
      throw e;
    }
    long to = consumer.position(partition, PATIENCE);
    prefetched.put(partition, to);
    if (to == from) {
      consumer = replace(consumer, connect);
      throw new TimeoutException("nothing came from offset " + from + " of " + partition);
    }
    return new Chunk(from, to, records);
  }
}
