package dev.tidemark.feeder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

class LeadersTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final MetadataResponse OF_FORMER_LEADER = view(4, 1, 2, 3);

  @Test
  void aLeaderThatHasNotHeardOfItsSuccessorIsNotBelieved() {
    assertThat(leader(Map.of(1, OF_FORMER_LEADER, 2, OF_FORMER_LEADER, 3, view(5, 3, 2))))
        .isEqualTo(3);
  }

  @Test
  void norIsItWhileAPossibleSuccessorIsSilent() {
    assertThatThrownBy(() -> leader(Map.of(1, OF_FORMER_LEADER, 2, OF_FORMER_LEADER)))
        .isInstanceOf(LeaderNotAvailableException.class);
  }

  @Test
  void aSilentBrokerThatIsOutOfSyncHoldsNothingUp() {
    assertThat(leader(Map.of(1, view(4, 1, 2), 2, view(4, 1, 2, 3)))).isEqualTo(1);
  }

  @Test
  void aPartitionCountsThoughTheFirstBrokerHasNotHeardOfIt() {
    MetadataResponseData grown = OF_FORMER_LEADER.data().duplicate();
    var partitions = grown.topics().find("topic").partitions();
    partitions.add(partitions.getFirst().duplicate().setPartitionIndex(1));
    var newer = new MetadataResponse(grown, ApiKeys.METADATA.latestVersion());

    assertThat(look(Map.of(1, OF_FORMER_LEADER, 2, newer, 3, newer)).partitions()).isEqualTo(2);
  }

  private static int leader(Map<Integer, MetadataResponse> views) {
    return look(views).of(PARTITION).id();
  }

  private static Leaders look(Map<Integer, MetadataResponse> views) {
    Leaders.Network network =
        (broker, _) -> {
          MetadataResponse view = views.get(broker.id());
          if (view == null) {
            throw new NetworkException("down");
          }
          return view;
        };
    return new Leaders("topic", network, List.of(new Node(1, "broker", 1)));
  }

  /** The first of those in sync leads. */
  private static MetadataResponse view(int epoch, Integer... inSync) {
    var data = new MetadataResponseData();
    for (int id : inSync) {
      data.brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(id)
                  .setHost("broker")
                  .setPort(id));
    }
    var partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(inSync[0])
            .setLeaderEpoch(epoch)
            .setIsrNodes(List.of(inSync));
    data.topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName("topic")
                .setPartitions(List.of(partition)));
    return new MetadataResponse(data, ApiKeys.METADATA.latestVersion());
  }
}
