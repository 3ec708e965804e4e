package dev.tidemark.feeder;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;

/** Asks Kafka about the topic that had this name when the feeder started. */
final class Topic {
  final String name;
  final String id;
  private final Admin admin;
  private final Leaders.Network brokers;
  private final Executor inTurn = Executors.newSingleThreadExecutor();

  Topic(String name, Admin admin, Leaders.Network brokers) {
    this.name = name;
    this.admin = admin;
    this.brokers = brokers;
    id = describe().topicId().toString();
  }

  /** Gives a way to look the topic up, which can be tried again. */
  static Supplier<Topic> named(String name, Properties kafka) {
    var settings = new Properties();
    settings.putAll(kafka);
    // Unlike a consumer, Admin refuses one that is below request.timeout.ms.
    settings.remove(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    Admin admin = Bootstrap.onceResolved(() -> Admin.create(settings));
    var brokers = new Brokers(kafka);
    return () -> new Topic(name, admin, brokers::ask);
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

  /** As {@link #confirm}, without taking one broker's word for the number. */
  int confirmWithAll() {
    int heard = await(ask(Leaders::partitions));
    return Math.max(heard, confirm());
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
    return await(starts(List.of(partition))).values().iterator().next();
  }

  long endOf(TopicPartition partition) {
    return await(ends(List.of(partition))).values().iterator().next();
  }

  Node leaderOf(TopicPartition partition) {
    return await(ask(leaders -> leaders.of(partition)));
  }

  Future<Map<TopicPartition, Long>> starts(Collection<TopicPartition> partitions) {
    return ask(leaders -> leaders.starts(partitions));
  }

  /** They are also past the records of open transactions, and those that wait for replicas. */
  Future<Map<TopicPartition, Long>> ends(Collection<TopicPartition> partitions) {
    return ask(leaders -> leaders.ends(partitions));
  }

  private <T> Future<T> ask(Function<Leaders, T> question) {
    return CompletableFuture.supplyAsync(
        () -> question.apply(new Leaders(name, brokers, replicas())), inTurn);
  }

  /** Those that are up, as some broker believes. */
  private List<Node> replicas() {
    return describe().partitions().stream()
        .flatMap(it -> it.replicas().stream())
        .filter(node -> !node.isEmpty())
        .distinct()
        .toList();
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
