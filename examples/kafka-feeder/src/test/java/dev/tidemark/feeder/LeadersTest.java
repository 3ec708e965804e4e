package dev.tidemark.feeder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadersTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final Node FIRST = new Node(1, "broker", 1);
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
    assertThat(look(Map.of(1, OF_FORMER_LEADER, 2, grown(), 3, grown())).partitions()).isEqualTo(2);
  }

  @Test
  void andTheReaderReadsIt(@TempDir Path bookmarks) throws IOException {
    var views = new ConcurrentHashMap<Integer, MetadataResponse>();
    List.of(1, 2, 3).forEach(broker -> views.put(broker, OF_FORMER_LEADER));
    try (var silent = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var kafka = new Properties();
      kafka.put("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort());
      var topic = new Topic("topic", adminAtFormerLeader(), network(views));
      JsonFiles.write(bookmarks.resolve("kafka-" + topic.id + "-0.json"), Bookmark.at(0));
      var reader = new TopicReader(kafka, topic, bookmarks);
      reader.lookAtTopic();
      assertThat(reader.partitions()).hasSize(1);

      views.put(3, grown());
      reader.lookAtTopic();
      assertThat(reader.partitions()).map(it -> it.id.partition()).containsExactly(0, 1);
    }
  }

  private static MetadataResponse grown() {
    MetadataResponseData grown = OF_FORMER_LEADER.data().duplicate();
    var partitions = grown.topics().find("topic").partitions();
    partitions.add(partitions.getFirst().duplicate().setPartitionIndex(1));
    return new MetadataResponse(grown, ApiKeys.METADATA.latestVersion());
  }

  /** It knows of one partition, and may not read settings. */
  private static Admin adminAtFormerLeader() {
    var only = new TopicPartitionInfo(0, FIRST, List.of(FIRST), List.of(FIRST));
    var topic = new TopicDescription("topic", false, List.of(only), Set.of(), Uuid.ONE_UUID);
    var described =
        new DescribeTopicsResult(null, Map.of("topic", KafkaFuture.completedFuture(topic))) {};
    InvocationHandler answers =
        (_, method, _) -> {
          if (method.getName().equals("describeTopics")) {
            return described;
          }
          throw new AuthorizationException(method.getName());
        };
    return (Admin)
        Proxy.newProxyInstance(Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, answers);
  }

  private static int leader(Map<Integer, MetadataResponse> views) {
    return look(views).of(PARTITION).id();
  }

  private static Leaders look(Map<Integer, MetadataResponse> views) {
    return new Leaders("topic", network(views), List.of(FIRST));
  }

  private static Leaders.Network network(Map<Integer, MetadataResponse> views) {
    return (broker, _) -> {
      MetadataResponse view = views.get(broker.id());
      if (view == null) {
        throw new NetworkException("down");
      }
      return view;
    };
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
