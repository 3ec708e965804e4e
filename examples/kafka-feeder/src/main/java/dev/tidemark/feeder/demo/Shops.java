package dev.tidemark.feeder.demo;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends made-up changes to a topic, and keeps its own record of what they add up to. */
final class Shops implements AutoCloseable {
  static final String TOPIC = "changes";
  static final List<String> NAMES = IntStream.range(0, 12).mapToObj(i -> "shop-" + i).toList();

  private static final int PRODUCTS = 300;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Producer<String, String> producer;
  private final Map<String, Map<String, Map<String, Integer>>> rows = new HashMap<>();

  Shops(String broker) {
    // A new partition can refuse a first batch and take the next, if several are in flight.
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker, "max.in.flight.requests.per.connection", 1);
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** The first few shops get most changes. */
  synchronized void changeOne() {
    String shop = NAMES.get((int) Math.pow(NAMES.size() + 1, random.nextDouble()) - 1);
    String id = "p" + random.nextInt(PRODUCTS);
    int dice = random.nextInt(100);
    String lines;
    if (dice < 1) {
      rowsOf(shop).remove(id);
      lines = "{\"id\": \"" + id + "\", \"_delete\": true}";
    } else if (dice < 30) {
      Map<String, Integer> row = rowsOf(shop).get(id);
      if (row != null && row.remove("offer") == null) {
        row.put("offer", 1);
      }
      lines = toggle(id);
    } else {
      lines = upsert(shop, id, dice < 65 ? "cents" : "stock");
    }
    var _ = send(shop, lines);
  }

  /** Changes a price, and gives the position that the shop must then reach. */
  synchronized long changePrice(String shop) throws ExecutionException, InterruptedException {
    return send(shop, upsert(shop, "p0", "cents")).get().offset() + 1;
  }

  private String upsert(String shop, String id, String field) {
    int value = random.nextInt(10_000);
    rowsOf(shop).computeIfAbsent(id, _ -> new HashMap<>()).put(field, value);
    return """
      {"id": "%s", "_patch": true, "_upsert": true, "%s": %d}\
      """
        .formatted(id, field, value);
  }

  /**
   * Turns an offer on if it is off, and off if it is on. A price that is set twice looks as if it
   * was set once, but this shows both a repeat and a loss.
   */
  private static String toggle(String id) {
    return """
      {"id": "%1$s", "_patch": true, "offer": 2, "_if": [{"field": "offer", "eq": 1}]}
      {"id": "%1$s", "_patch": true, "offer": 1, "_if": [{"field": "offer", "exists": false}]}
      {"id": "%1$s", "_patch": true, "offer": null, "_if": [{"field": "offer", "eq": 2}]}\
      """
        .formatted(id);
  }

  Future<RecordMetadata> send(String shop, String lines) {
    return producer.send(new ProducerRecord<>(TOPIC, shop, lines));
  }

  /** The fields of each row, by its id. */
  synchronized Map<String, Map<String, Integer>> rowsOf(String shop) {
    return rows.computeIfAbsent(shop, _ -> new HashMap<>());
  }

  @Override
  public void close() {
    producer.close();
  }
}
