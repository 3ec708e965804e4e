package dev.tidemark.feeder;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves one partition's records exactly once. Each write bears its <i>position</i>, which is the
 * offset after its last record, and the position that it follows. The collection takes it only if
 * it is at exactly that one. So if this class is wrong about a collection, after a crash, a
 * rollback or another feeder's write, its write is refused, and it asks where the collection is.
 *
 * <p>Its methods give the offset from which the partition must be read again, if it must. Threads
 * may call them for different collections.
 */
final class SourceWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SourceWriter.class);
  private static final OptionalLong READ_ON = OptionalLong.empty();

  private final TidemarkClient tidemark;
  private final String source;

  /** Where each collection is believed to be. Any other is believed to be at 0. */
  private final Map<String, Long> positions = new ConcurrentHashMap<>();

  /** Where each collection's records begin. One that goes back to 0 needs them all. */
  private final Map<String, Long> firsts = new ConcurrentHashMap<>();

  SourceWriter(TidemarkClient tidemark, String source) {
    this.tidemark = tidemark;
    this.source = source;
  }

  void expect(Bookmark bookmark) {
    positions.putAll(bookmark.positions());
    firsts.putAll(bookmark.firsts());
  }

  Bookmark bookmarkAt(long offset) {
    return new Bookmark(offset, Map.copyOf(positions), Map.copyOf(firsts));
  }

  OptionalLong write(String collection, List<ConsumerRecord<String, byte[]>> records) {
    firsts.putIfAbsent(collection, records.getFirst().offset());
    long after = positionOf(collection);
    var unsaved = records.stream().filter(record -> record.offset() >= after).toList();
    if (unsaved.isEmpty()) {
      return READ_ON;
    }
    long first = unsaved.getFirst().offset();
    var position = new SourcePosition(source, unsaved.getLast().offset() + 1, after);
    try {
      if (!tidemark.write(collection, linesOf(unsaved), position).duplicate()) {
        positions.put(collection, position.position());
        return READ_ON;
      }
    } catch (TidemarkException refusal) {
      ErrorCode code = refusal.code();
      if (code == ErrorCode.BAD_REQUEST || code == ErrorCode.TOO_LARGE) {
        return writeTheGoodOnes(collection, unsaved, refusal);
      } else if (code == ErrorCode.NOT_FOUND) {
        // If it is created later, its next write finds it at 0, and it gets these records then.
        LOG.warn("Passed over {} records: there is no collection {}", unsaved.size(), collection);
        positions.put(collection, position.position());
        return READ_ON;
      } else if (code != ErrorCode.CONFLICT && !code.retryable()) {
        throw refusal;
      }
      LOG.warn("Will write to {} again: {}", collection, refusal.getMessage());
    }
    return OptionalLong.of(reconcile(collection).orElse(first));
  }

  /** One bad line gets a whole write refused, and must not stop the feed. */
  private OptionalLong writeTheGoodOnes(
      String collection, List<ConsumerRecord<String, byte[]>> records, TidemarkException refusal) {
    if (records.size() == 1) {
      LOG.warn(
          "Skipped offset {} of {}: {}", records.getFirst().offset(), source, refusal.getMessage());
      return READ_ON;
    }
    int half = records.size() / 2;
    OptionalLong again = write(collection, records.subList(0, half));
    return again.isPresent() ? again : write(collection, records.subList(half, records.size()));
  }

  /** Asks where a collection is, for as long as that takes. */
  OptionalLong reconcile(String collection) {
    long believed = positionOf(collection);
    while (true) {
      try {
        long saved = tidemark.admin().status(collection).sources().getOrDefault(source, 0L);
        positions.put(collection, saved);
        long needed = saved > 0 ? saved : firsts.getOrDefault(collection, 0L);
        return saved < believed ? OptionalLong.of(needed) : READ_ON;
      } catch (TidemarkException refusal) {
        if (refusal.code() == ErrorCode.NOT_FOUND) {
          return READ_ON;
        } else if (!refusal.code().retryable()) {
          throw refusal;
        }
        LOG.warn("Still asking for the position of {}: {}", collection, refusal.getMessage());
      }
    }
  }

  private long positionOf(String collection) {
    return positions.getOrDefault(collection, 0L);
  }

  private static byte[] linesOf(List<ConsumerRecord<String, byte[]>> records) {
    var lines = new ByteArrayOutputStream();
    for (ConsumerRecord<String, byte[]> record : records) {
      lines.writeBytes(record.value());
      lines.write('\n');
    }
    return lines.toByteArray();
  }
}
