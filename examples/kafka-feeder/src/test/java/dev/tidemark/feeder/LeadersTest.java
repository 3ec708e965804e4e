package dev.tidemark.feeder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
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
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadersTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final Node FIRST = new Node(1, "broker", 1);
  private static final MetadataResponse OF_FORMER_LEADER = view(4, 1, 2, 3);

  private final Map<Integer, Long> logEnds = new ConcurrentHashMap<>();

  @AutoClose
  private final ServerSocket silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));

  @TempDir Path bookmarks;

  LeadersTest() throws IOException {}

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
  void andTheReaderReadsIt() {
    var views = new ConcurrentHashMap<Integer, MetadataResponse>();
    List.of(1, 2, 3).forEach(broker -> views.put(broker, OF_FORMER_LEADER));
    TopicReader reader = readerOf(topicAt(views), 0);
    assertThat(reader.partitions()).hasSize(1);

    views.put(3, grown());
    reader.lookAtTopic();
    assertThat(reader.partitions()).map(it -> it.id.partition()).containsExactly(0, 1);
  }

  @Test
  void aRecordWaitsForOthersThatOnlyALeaderHasUnlessKafkaDropsThem() {
    logEnds.putAll(Map.of(0, 5L, 1, 1L));
    Topic topic = topicAt(Map.of(1, grown(), 2, grown(), 3, grown()));
    TopicReader reader = readerOf(topic, 5, 0);
    Runnable scanToTheEnds =
        () -> {
          reader.scan(Duration.ZERO);
          topic.endOf(PARTITION); // It is asked after the reader's questions.
          reader.scan(Duration.ZERO);
        };
    scanToTheEnds.run();
    assertThat(reader.partitions().getFirst().ordered).isZero();

    logEnds.put(1, 0L);
    reader.lookAtTopic();
    scanToTheEnds.run();
    assertThat(reader.partitions().getFirst().ordered).isEqualTo(5);
  }

  private Topic topicAt(Map<Integer, MetadataResponse> views) {
    return new Topic(
        "topic",
        adminAtFormerLeader(),
        (broker, question) ->
            switch (question.apiKey()) {
              case LIST_OFFSETS -> nothingReplicated();
              case OFFSET_FOR_LEADER_EPOCH -> endsOfLogs();
              default -> network(views).ask(broker, question);
            });
  }

  private static ListOffsetsResponse nothingReplicated() {
    var topic = new ListOffsetsTopicResponse().setName("topic");
    for (int partition = 0; partition < 2; partition++) {
      topic
          .partitions()
          .add(new ListOffsetsPartitionResponse().setPartitionIndex(partition).setOffset(0));
    }
    return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
  }

  private OffsetsForLeaderEpochResponse endsOfLogs() {
    var topic = new OffsetForLeaderTopicResult().setTopic("topic");
    logEnds.forEach(
        (partition, end) ->
            topic.partitions().add(new EpochEndOffset().setPartition(partition).setEndOffset(end)));
    var data = new OffsetForLeaderEpochResponseData();
    data.topics().add(topic);
    return new OffsetsForLeaderEpochResponse(data);
  }

  /** One that has scanned so much of each partition, and whose consumers hear nothing. */
  private TopicReader readerOf(Topic topic, long... scanned) {
    for (int at = 0; at < scanned.length; at++) {
      Path file = bookmarks.resolve("kafka-%s-%d.json".formatted(topic.id, at));
      JsonFiles.write(file, Bookmark.at(scanned[at]));
    }
    var kafka = new Properties();
    kafka.put("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort());
    var reader = new TopicReader(kafka, topic, bookmarks);
    reader.lookAtTopic();
    return reader;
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
