package dev.tidemark.feeder;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Fetches single batches as a broker keeps them. To a consumer, a transaction's marker looks just
 * like a batch whose one record a compaction has removed ({@code KafkaFaultsTest}).
 */
final class BatchHeaders {
  private final Topic topic;
  private final Brokers brokers;
  private final Map<TopicPartition, Node> leaders = new HashMap<>();

  BatchHeaders(Properties kafka, Topic topic) {
    this.topic = topic;
    brokers = new Brokers(kafka);
  }

  /** The batch that has this offset, or else the next one. It fails as a consumer would. */
  RecordBatch read(TopicPartition partition, long offset) {
    try {
      Node leader = leaders.computeIfAbsent(partition, topic::leaderOf);
      FetchResponse reply = fetch(leader, partition, offset);
      reply.error().maybeThrow();
      for (var data :
          reply.data().responses().stream().flatMap(it -> it.partitions().stream()).toList()) {
        Errors error = Errors.forCode(data.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
          throw outOfRange(partition, offset);
        }
        error.maybeThrow();
        var batches = FetchResponse.recordsOrFail(data).batchIterator();
        if (batches.hasNext()) {
          return batches.next();
        }
      }
      throw new TimeoutException("nothing came from offset " + offset + " of " + partition);
    } catch (RetriableException e) {
      leaders.clear();
      throw e;
    }
  }

  /**
   * A broker that has stopped leading still answers fetches, from a copy that may lag. Its word
   * alone would stop the feeder though nothing is lost, so the leader's offsets decide.
   */
  private RuntimeException outOfRange(TopicPartition partition, long offset) {
    return topic.startOf(partition) <= offset && offset < topic.endOf(partition)
        ? new NotLeaderOrFollowerException(partition + " has a new leader")
        : new OffsetOutOfRangeException(Map.of(partition, offset));
  }

  /** A broker sends one whole batch, and no more, if that is over the limit of one byte. */
  private FetchResponse fetch(Node leader, TopicPartition partition, long offset) {
    var wanted =
        new FetchRequest.PartitionData(
            Uuid.fromString(topic.id),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            1,
            Optional.empty());
    var fetch =
        FetchRequest.Builder.forConsumer(
            ApiKeys.FETCH.latestVersion(), 0, 1, Map.of(partition, wanted));
    return (FetchResponse) brokers.ask(leader, fetch);
  }
}
