package dev.tidemark.feeder;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;

/** Asks Kafka about the topic that had this name when the feeder started. */
final class Topic {
  final String name;
  final String id;
  private final Admin admin;

  Topic(Properties kafka, String name) {
    this.name = name;
    admin = Admin.create(kafka);
    id = describe().topicId().toString();
  }

  /**
   * Gives the number of partitions, or throws if the name is now another topic's. Consumers follow
   * a name in silence, so what they have read is this topic's only if this passes afterwards.
   */
  int confirm() {
    TopicDescription now = describe();
    if (!now.topicId().toString().equals(id)) {
      throw CannotGoOnException.madeAgain(name);
    }
    return now.partitions().size();
  }

  private TopicDescription describe() {
    return await(admin.describeTopics(List.of(name)).allTopicNames()).values().iterator().next();
  }

  void requireNoCompaction() {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    try {
      for (var config : await(admin.describeConfigs(List.of(resource)).all()).values()) {
        ConfigEntry policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
          throw CannotGoOnException.compacts(name);
        }
      }
    } catch (AuthorizationException _) {
      // A consumer needs no right to read settings. LogCheck still finds what a compaction removes.
    }
  }

  long startOf(TopicPartition partition) {
    return await(offsets(List.of(partition), OffsetSpec.earliest())).values().iterator().next();
  }

  long endOf(TopicPartition partition) {
    return await(offsets(List.of(partition), OffsetSpec.latest())).values().iterator().next();
  }

  Node leaderOf(TopicPartition partition) {
    return describe().partitions().stream()
        .filter(it -> it.partition() == partition.partition())
        .map(TopicPartitionInfo::leader)
        .filter(leader -> leader != null && !leader.isEmpty())
        .findAny()
        .orElseThrow(() -> new LeaderNotAvailableException(partition + " has no leader"));
  }

  /** The latest offsets are also past the records of open transactions. */
  Future<Map<TopicPartition, Long>> offsets(
      Collection<TopicPartition> partitions, OffsetSpec which) {
    return admin
        .listOffsets(partitions.stream().collect(Collectors.toMap(it -> it, _ -> which)))
        .all()
        .thenApply(
            found -> {
              var offsets = new HashMap<TopicPartition, Long>();
              found.forEach((partition, info) -> offsets.put(partition, info.offset()));
              return offsets;
            });
  }

  static <T> T await(Future<T> reply) {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
