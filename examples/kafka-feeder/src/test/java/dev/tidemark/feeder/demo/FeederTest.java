package dev.tidemark.feeder.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.local.Trees;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class FeederTest {
  private static final Path DIR = Path.of("target", "test").toAbsolutePath();
  private static final String ROLLED_BACK = "shop-0";
  private static final String CREATED_LATE = Shops.NAMES.getLast();
  private static final List<String> CREATED_FIRST = Shops.NAMES.subList(0, Shops.NAMES.size() - 1);

  @Test
  void everyRecordTakesEffectOnceThroughKillsARollbackAndASecondFeeder() throws Exception {
    try (var demo = new Demo(Path.of("../../tidemark"), DIR)) {
      CREATED_FIRST.forEach(demo::createShop);
      demo.startChanges();

      feedAWhile(demo, "a");
      demo.client.admin().checkpoint(ROLLED_BACK, "early");
      demo.killFeeders();

      demo.shops.send("shop-1", "{\"id\": \"p1\", \"cents\": \"free\"}").get();
      demo.shops.send("shop-1", null).get();
      demo.shops.send("no name", "{\"id\": \"p1\"}").get();
      feedAWhile(demo, "a");
      demo.killFeeders();

      Trees.delete(DIR.resolve("a"));
      feedAWhile(demo, "a");
      feedAWhile(demo, "b");
      demo.killFeeders();

      demo.client.admin().rollback(ROLLED_BACK, "early");
      feedAWhile(demo, "a");
      demo.createShop(CREATED_LATE);
      demo.stopChanges();

      for (String shop : Shops.NAMES) {
        awaitProgress(demo, List.of(shop), demo.shops.changePrice(shop));
        assertThat(rowsOf(demo, shop)).as(shop).isEqualTo(demo.shops.rowsOf(shop));
      }

      // With no new record to be refused, only the bookmark shows that a collection has gone back.
      demo.killFeeders();
      long end = demo.progress(List.of(ROLLED_BACK));
      demo.client.admin().rollback(ROLLED_BACK, "early");
      demo.startFeeder("a");
      awaitProgress(demo, List.of(ROLLED_BACK), end);
      assertThat(rowsOf(demo, ROLLED_BACK)).isEqualTo(demo.shops.rowsOf(ROLLED_BACK));
    }
  }

  @Test
  void itStopsIfACollectionGoesBackToBeforeItsFirstRecordAndKafkaHasDeletedThat() throws Exception {
    try (var demo = new Demo(Path.of("../../tidemark"), DIR);
        Admin kafka = Admin.create(Map.of("bootstrap.servers", demo.broker.address()))) {
      demo.createShop(ROLLED_BACK);
      demo.client.admin().checkpoint(ROLLED_BACK, "unfed");
      Process feeder = demo.startFeeder("a");
      RecordMetadata first = demo.shops.send(ROLLED_BACK, "{\"id\": \"p1\"}").get();
      awaitProgress(demo, List.of(ROLLED_BACK), 1);
      var partition = new TopicPartition(first.topic(), first.partition());
      kafka.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1))).all().get();

      demo.client.admin().rollback(ROLLED_BACK, "unfed");
      demo.shops.changePrice(ROLLED_BACK);

      assertThat(feeder.onExit()).succeedsWithin(Duration.ofMinutes(1));
      assertThat(DIR.resolve("a.log")).content().contains("Kafka no longer has records");
    }
  }

  private static void feedAWhile(Demo demo, String feeder) throws Exception {
    demo.startFeeder(feeder);
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> assertThat(DIR.resolve(feeder)).isDirectoryContaining("glob:**.json"));
    awaitProgress(demo, CREATED_FIRST, demo.progress(CREATED_FIRST) + 1_000);
  }

  private static void awaitProgress(Demo demo, List<String> shops, long wanted) {
    await().atMost(Duration.ofMinutes(2)).until(() -> demo.progress(shops), at -> at >= wanted);
  }

  private static Map<String, Object> rowsOf(Demo demo, String shop) {
    long saved = demo.client.admin().status(shop).saved();
    return demo.client
        .pages(shop, SearchRequest.builder().minChange(saved).limit(200).build())
        .flatMap(page -> page.hits().stream())
        .collect(Collectors.toMap(Hit::id, hit -> hit.row().as(Map.class)));
  }
}
