package dev.tidemark.feeder;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * One look at who leads a topic's partitions. A leader that is cut off from Kafka's controller goes
 * on giving its old end after another has taken over, and Kafka's clients believe it. Its successor
 * is one of its in-sync replicas, and knows a higher epoch. So a broker counts as the leader only
 * once each of those has been asked ({@code LeadersTest}).
 */
final class Leaders {
  interface Network {
    AbstractResponse ask(Node broker, AbstractRequest.Builder<?> question);
  }

  private final String topic;
  private final Network network;
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();

  /** What the brokers that know its highest epoch say of each partition. */
  private final Map<TopicPartition, List<PartitionMetadata>> newest = new HashMap<>();

  Leaders(String topic, Network network, Collection<Node> firstToAsk) {
    this.topic = topic;
    this.network = network;
    for (Collection<Node> next = firstToAsk; !next.isEmpty(); next = unasked()) {
      next.forEach(this::hear);
    }
  }

  private List<Node> unasked() {
    return newest.values().stream()
        .flatMap(List::stream)
        .flatMap(view -> view.inSyncReplicaIds.stream())
        .filter(id -> !asked.contains(id) && nodes.containsKey(id))
        .distinct()
        .map(nodes::get)
        .toList();
  }

  private void hear(Node broker) {
    asked.add(broker.id());
    try {
      var reply =
          (MetadataResponse)
              network.ask(broker, new MetadataRequest.Builder(List.of(topic), false));
      nodes.putAll(reply.brokersById());
      for (var each : reply.topicMetadata()) {
        each.error().maybeThrow();
        each.partitionMetadata().forEach(this::note);
      }
      answered.add(broker.id());
    } catch (RetriableException _) {
      // Its silence matters only to the partitions that have it in sync.
    }
  }

  private void note(PartitionMetadata view) {
    List<PartitionMetadata> views =
        newest.computeIfAbsent(view.topicPartition, _ -> new ArrayList<>());
    views.add(view);
    int highest = views.stream().mapToInt(it -> it.leaderEpoch.orElse(-1)).max().orElseThrow();
    views.removeIf(it -> it.leaderEpoch.orElse(-1) < highest);
  }

  /** The most that any broker knows of. One that is cut off has not heard of added ones. */
  int partitions() {
    return newest.size();
  }

  Node of(TopicPartition partition) {
    return newest.getOrDefault(partition, List.of()).stream()
        .filter(view -> answered.containsAll(view.inSyncReplicaIds))
        .flatMap(view -> view.leaderId.map(nodes::get).stream())
        .findAny()
        .orElseThrow(
            () ->
                new LeaderNotAvailableException(
                    partition + " has no leader that its in-sync replicas confirm"));
  }

  Map<TopicPartition, Long> starts(Collection<TopicPartition> partitions) {
    var starts = new HashMap<TopicPartition, Long>();
    byLeader(partitions)
        .forEach((leader, led) -> list(leader, led, ListOffsetsRequest.EARLIEST_TIMESTAMP, starts));
    return starts;
  }

  /**
   * Where each leader's own log ends. A consumer's latest offset leaves out the records that wait
   * for replicas, though a producer with {@code acks=1} has been told that they are saved.
   */
  Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    var ends = new HashMap<TopicPartition, Long>();
    byLeader(partitions).forEach((leader, led) -> listEnds(leader, led, ends));
    return ends;
  }

  private Map<Node, List<TopicPartition>> byLeader(Collection<TopicPartition> partitions) {
    return partitions.stream().collect(Collectors.groupingBy(this::of));
  }

  /** The present epoch ends where the log does. A log that names no epoch has no such records. */
  private void listEnds(Node leader, List<TopicPartition> led, Map<TopicPartition, Long> ends) {
    var wanted = new OffsetForLeaderTopic().setTopic(topic);
    for (TopicPartition each : led) {
      int epoch = newest.getOrDefault(each, List.of()).getFirst().leaderEpoch.orElse(-1);
      wanted
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(each.partition())
                  .setCurrentLeaderEpoch(epoch)
                  .setLeaderEpoch(epoch));
    }
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(wanted);
    var reply =
        (OffsetsForLeaderEpochResponse)
            network.ask(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    for (var each : reply.data().topics()) {
      for (var found : each.partitions()) {
        Errors.forCode(found.errorCode()).maybeThrow();
        if (found.endOffset() != OffsetsForLeaderEpochResponse.UNDEFINED_EPOCH_OFFSET) {
          ends.put(new TopicPartition(topic, found.partition()), found.endOffset());
        }
      }
    }
    List<TopicPartition> rest = led.stream().filter(it -> !ends.containsKey(it)).toList();
    if (!rest.isEmpty()) {
      list(leader, rest, ListOffsetsRequest.LATEST_TIMESTAMP, ends);
    }
  }

  private void list(
      Node leader, List<TopicPartition> led, long time, Map<TopicPartition, Long> offsets) {
    List<ListOffsetsPartition> wanted =
        led.stream()
            .map(
                it ->
                    new ListOffsetsPartition().setPartitionIndex(it.partition()).setTimestamp(time))
            .toList();
    var question =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(new ListOffsetsTopic().setName(topic).setPartitions(wanted)));
    for (var each : ((ListOffsetsResponse) network.ask(leader, question)).topics()) {
      for (var found : each.partitions()) {
        Errors.forCode(found.errorCode()).maybeThrow();
        offsets.put(new TopicPartition(topic, found.partitionIndex()), found.offset());
      }
    }
  }
}
