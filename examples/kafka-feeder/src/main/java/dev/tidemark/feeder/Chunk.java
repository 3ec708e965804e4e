package dev.tidemark.feeder;

import dev.tidemark.api.Checks;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What one read of a partition gave.
 *
 * @param to the consumer's position after it, which is also past any markers of transactions
 */
record Chunk(long from, long to, List<ConsumerRecord<String, byte[]>> records) {
  /**
   * A draft is none. Its publish would put its own position in place of the collection's, and live
   * records would then be saved twice ({@code KafkaFaultsTest}).
   */
  static boolean isCollection(String key) {
    try {
      var _ = Checks.collectionName(key);
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  static boolean isUsable(ConsumerRecord<String, byte[]> record) {
    return record.key() != null && record.value() != null && isCollection(record.key());
  }

  Map<String, List<Entry>> byCollection() {
    var entries = new HashMap<String, List<Entry>>();
    for (ConsumerRecord<String, byte[]> record : records) {
      if (isUsable(record)) {
        entries
            .computeIfAbsent(record.key(), _ -> new ArrayList<>())
            .add(new Entry(record.offset(), record.timestamp(), record.value()));
      }
    }
    return entries;
  }

  Chunk below(long end) {
    return new Chunk(
        from, Math.min(to, end), records.stream().filter(it -> it.offset() < end).toList());
  }
}
