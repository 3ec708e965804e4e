package dev.tidemark.feeder;

import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Shows that what was read is a whole piece of the log that was read before, or throws. A consumer
 * passes in silence over records that a compaction has removed, and over offsets that a broker has
 * lost and given to other records. {@code KafkaFaultsTest} has each case.
 */
final class LogCheck {
  private final Topic topic;
  private final Cursor committed;
  private final Cursor uncommitted;
  private final BatchHeaders headers;

  LogCheck(Properties kafka, Topic topic) {
    this.topic = topic;
    committed = Cursor.ofSingleBatches(kafka, IsolationLevel.READ_COMMITTED);
    uncommitted = Cursor.ofSingleBatches(kafka, IsolationLevel.READ_UNCOMMITTED);
    headers = new BatchHeaders(kafka, topic);
  }

  /** To be called after the chunk was read, and before it is used. */
  void verify(Partition partition, Chunk chunk) {
    if (!chunk.records().isEmpty()) {
      requireSameEnd(partition);
    }
    long expected = chunk.from();
    for (ConsumerRecord<String, byte[]> record : chunk.records()) {
      requireTransactions(partition, expected, record.offset());
      expected = record.offset() + 1;
    }
    requireTransactions(partition, expected, chunk.to());
  }

  /** The last record that was scanned must still be the last below there, unless it has expired. */
  private void requireSameEnd(Partition partition) {
    Mark last = partition.last();
    if (last == null) {
      return;
    }
    for (long at = last.offset(); at < partition.scanned(); ) {
      try {
        Chunk now = committed.read(partition.id, at, 0).below(partition.scanned());
        List<Mark> expected = at == last.offset() ? List.of(last) : List.of();
        if (!now.records().stream().map(Mark::of).toList().equals(expected)) {
          throw truncated(partition, at);
        }
        at = now.to();
      } catch (OffsetOutOfRangeException _) {
        at = startPast(partition, at);
      }
    }
  }

  /**
   * Offsets without a committed record must be aborted records, or the markers that end
   * transactions. So each is in a batch that still has all its records.
   */
  private void requireTransactions(Partition partition, long from, long to) {
    for (long at = from; at < to; ) {
      try {
        RecordBatch batch = headers.read(partition.id, at);
        long records = Objects.requireNonNullElse(batch.countOrNull(), 0);
        boolean isWhole =
            batch.isControlBatch() || records == batch.nextOffset() - batch.baseOffset();
        if (batch.baseOffset() > at || !isWhole) {
          throw CannotGoOnException.compacted(partition, at);
        }
        at = batch.nextOffset();
      } catch (OffsetOutOfRangeException _) {
        at = startPast(partition, at);
      }
    }
  }

  /**
   * A position that this feeder did not write must follow one of its collection's records: the very
   * one that was saved, if it has a mark.
   */
  void verifyPosition(Track track, long position, @Nullable Long mark) {
    long at = position - 1;
    try {
      Chunk now = uncommitted.read(track.partition.id, at, 0).below(position);
      List<Entry> own = now.byCollection().getOrDefault(track.collection, List.of());
      if (now.records().stream().noneMatch(record -> track.collection.equals(record.key()))
          || (mark != null && own.stream().noneMatch(entry -> entry.mark() == mark))) {
        throw truncated(track.partition, at);
      }
    } catch (OffsetOutOfRangeException _) {
      var _ = startPast(track.partition, at);
    }
  }

  /** Says why an offset that is needed is out of range. */
  CannotGoOnException outOfRange(Partition partition, long offset) {
    var _ = startPast(partition, offset);
    return CannotGoOnException.expired(partition, offset);
  }

  /**
   * For an offset that is out of range: where the log starts, if that is the reason. If the leader
   * has the offset, a former one may have answered, and the last record's mark will tell.
   */
  private long startPast(Partition partition, long offset) {
    long start = topic.startOf(partition.id);
    if (start > offset) {
      return start;
    }
    if (partition.last() != null && offset <= topic.endOf(partition.id)) {
      throw new NotLeaderOrFollowerException(partition.id + " has a new leader");
    }
    throw truncated(partition, offset);
  }

  private CannotGoOnException truncated(Partition partition, long offset) {
    var _ = topic.confirm();
    return CannotGoOnException.truncated(partition, offset);
  }
}
