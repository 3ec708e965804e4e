package dev.tidemark.feeder;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one partition in rounds. A round makes one write for each collection that has records, side
 * by side. So batches grow by themselves under load, and a source has one write in flight.
 */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);
  private static final int CALLS_AT_ONCE = 64;
  private static final Duration BOOKMARK_EVERY = Duration.ofSeconds(1);

  private final Consumer<String, byte[]> consumer;
  private final TopicPartition partition;
  private final SourceWriter writer;
  private final Path bookmarkFile;

  PartitionReader(
      Properties kafka, TopicPartition partition, SourceWriter writer, Path bookmarkFile) {
    var settings = new Properties();
    settings.setProperty(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "10000");
    settings.putAll(kafka);
    settings.setProperty(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    settings.setProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.setProperty(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.setProperty(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer());
    this.partition = partition;
    this.writer = writer;
    this.bookmarkFile = bookmarkFile;
  }

  void run() {
    long offset = resume();
    long bookmarked = System.nanoTime() - BOOKMARK_EVERY.toNanos();
    while (true) {
      offset = round(offset);
      if (System.nanoTime() - bookmarked >= BOOKMARK_EVERY.toNanos()) {
        writer.bookmarkAt(offset).write(bookmarkFile);
        bookmarked = System.nanoTime();
      }
    }
  }

  /** Starts at the bookmark, or earlier if a collection has gone back since that was written. */
  private long resume() {
    Bookmark bookmark = Bookmark.read(bookmarkFile);
    writer.expect(bookmark);
    long offset = lowest(bookmark.offset(), bookmark.positions().keySet(), writer::reconcile);
    consumer.assign(List.of(partition));
    if (bookmark.firsts().isEmpty() && offset == 0) {
      consumer.seekToBeginning(List.of(partition));
    } else {
      consumer.seek(partition, offset);
    }
    LOG.info("Reading {} from offset {}", partition, offset);
    return offset;
  }

  /** Takes and gives the lowest offset that any collection may need. */
  private long round(long offset) {
    long end = offset;
    Map<String, List<ConsumerRecord<String, byte[]>>> byCollection = new HashMap<>();
    for (ConsumerRecord<String, byte[]> record : poll()) {
      end = record.offset() + 1;
      if (record.key() == null || record.value() == null) {
        LOG.warn("Skipped offset {} of {}: it needs a key and a value", record.offset(), partition);
      } else {
        byCollection.computeIfAbsent(record.key(), _ -> new ArrayList<>()).add(record);
      }
    }
    long next =
        lowest(end, byCollection.entrySet(), it -> writer.write(it.getKey(), it.getValue()));
    if (next < end) {
      consumer.seek(partition, next);
    }
    return next;
  }

  private List<ConsumerRecord<String, byte[]>> poll() {
    try {
      return consumer.poll(BOOKMARK_EVERY).records(partition);
    } catch (OffsetOutOfRangeException e) {
      throw new IllegalStateException(
          "Kafka no longer has records that a collection may need. Load the collections afresh, and delete "
              + bookmarkFile
              + " to go on with those that are left",
          e);
    }
  }

  /** Makes calls side by side, and gives the lowest offset that any of them asks for. */
  private static <T> long lowest(
      long otherwise, Collection<T> each, Function<T, OptionalLong> call) {
    return each.stream()
        .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, call))
        .flatMapToLong(OptionalLong::stream)
        .reduce(otherwise, Math::min);
  }
}
