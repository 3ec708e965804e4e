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
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;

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

  /** Asks each partition's leader for its offset at one of {@link ListOffsetsRequest}'s times. */
  Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, long time) {
    var offsets = new HashMap<TopicPartition, Long>();
    partitions.stream()
        .collect(Collectors.groupingBy(this::of))
        .forEach((leader, led) -> list(leader, led, time, offsets));
    return offsets;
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
