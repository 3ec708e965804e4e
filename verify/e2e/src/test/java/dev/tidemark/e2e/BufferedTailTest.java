package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.wire.FaultPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Split copies take small writes of every kind while their bases are replaced in every way. Each
 * answer, each count of rows and each pinned page must be that of its own length.
 */
class BufferedTailTest {
  private static final String PATH = Revised.path("buffered");

  /** So many that the small writes start no flush of their own. */
  private static final int FILLERS = 8_000;

  private static final String PRICED =
      "\"filter\": [{\"field\": \"price\", \"gte\": 0}], \"timeout_ms\": 30000";

  private record Item(String title, long price) {}

  /** A cursor after its first hit, and what is left for it. */
  private record Pin(JsonNode cursor, Map<String, Item> rest) {}

  private final Random dice = new Random(1);
  private final Map<String, Item> items = new TreeMap<>();
  private final List<Pin> pins = new ArrayList<>();
  private Http http;
  private long change;

  @Test
  void everyLengthIsRightAcrossSealsFlushesAnalyzersAndRestarts() {
    try (LocalCluster cluster =
        Clusters.named("buffered").nodes(4).memory(256 << 20).faultHooks(true).start()) {
      http = new Http(cluster.url());
      String definition =
          """
          {"shards": 4, "expected_bytes": 200000000, "fields": {"title": "text", "price": "long"}}""";
      SetUp.run(() -> http.put(PATH, definition).ok());
      write(fillers() + put("kept"));
      assertThat(http.get(PATH).ok().path("placement").size()).isGreaterThan(2);

      writeAndRead();
      write(fillers() + put("r1"));
      writeAndRead();
      http.put(PATH + "/indexes/title", "{\"analyzer\": \"english\"}").ok();
      writeAndRead();
      readPins();

      // The pins so far have stayed in memory, and the next ones are built into files.
      var full = new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("park_pins", 1.0));
      cluster.nodes().forEach(node -> node.setFaults(full));
      writeAndRead();
      http.post(PATH + "/compact", "").ok();
      try (var client = Clusters.client(cluster)) {
        Eventually.settled(client, "buffered");
      }
      writeAndRead();
      readPins();

      cluster.nodes().forEach(LocalProcess::kill);
      cluster.nodes().forEach(LocalProcess::start);
      cluster.nodes().forEach(LocalProcess::awaitReady);
      Eventually.holds(this::read);
      writeAndRead();
    }
  }

  private void writeAndRead() {
    for (int step = 0; step < 12; step++) {
      write(line() + line());
      read();
      if (step % 3 == 0) {
        JsonNode first = search("\"pin\": true, \"limit\": 1, \"min_change\": " + change);
        var rest = new TreeMap<>(items);
        rest.keySet().removeAll(itemsOf(first).keySet());
        pins.add(new Pin(first.path("cursor"), rest));
      }
    }
    Eventually.holds(
        () ->
            assertThat(http.get(PATH).ok().path("rows").asInt()).isEqualTo(FILLERS + items.size()));
  }

  private void read() {
    assertThat(itemsOf(search("\"limit\": 99, \"min_change\": " + change))).isEqualTo(items);
    assertThat(search("\"query\": \"oak\", \"min_change\": " + change).path("total").asLong())
        .isEqualTo(items.values().stream().filter(item -> item.title.equals("oak")).count());
  }

  /** A last page would end its pin, so each leaves one row. */
  private void readPins() {
    for (Pin pin : pins) {
      int most = pin.rest.size() - 1;
      JsonNode page =
          search("\"pin\": true, \"limit\": %d, \"cursor\": %s".formatted(most, pin.cursor));
      assertThat(pin.rest).containsAllEntriesOf(itemsOf(page));
      assertThat(page.path("hits").size()).isEqualTo(most);
    }
  }

  private String line() {
    String id = "r" + dice.nextInt(12);
    Item had = items.get(id);
    int kind = items.size() < 6 ? 3 : dice.nextInt(4);
    if (kind == 3) {
      return items.size() < 6 ? put("first" + items.size()) + put(id) : put(id);
    } else if (kind == 0) {
      items.remove(id);
      return "{\"id\": \"%s\", \"_delete\": true}\n".formatted(id);
    }
    Item drawn = draw();
    if (had != null) {
      items.put(
          id, kind == 1 ? new Item(had.title, drawn.price) : new Item(drawn.title, had.price));
    }
    String value = kind == 1 ? "\"price\": " + drawn.price : "\"title\": \"" + drawn.title + "\"";
    return "{\"id\": \"%s\", \"_patch\": true, %s}\n".formatted(id, value);
  }

  private String put(String id) {
    Item item = draw();
    items.put(id, item);
    return "{\"id\": \"%s\", \"title\": \"%s\", \"price\": %d}\n"
        .formatted(id, item.title, item.price);
  }

  private Item draw() {
    return new Item(dice.nextBoolean() ? "oak" : "pine", dice.nextInt(1_000));
  }

  private static String fillers() {
    return IntStream.range(0, FILLERS)
        .mapToObj("{\"id\": \"filler%d\", \"title\": \"filler\"}\n"::formatted)
        .collect(Collectors.joining());
  }

  private void write(String lines) {
    change = Revised.read(() -> http.post(PATH + "/rows", lines)).path("change").asLong();
  }

  private JsonNode search(String keys) {
    return http.post(PATH + "/search", "{" + PRICED + ", " + keys + "}").ok();
  }

  private static Map<String, Item> itemsOf(JsonNode answer) {
    var found = new TreeMap<String, Item>();
    for (JsonNode hit : answer.path("hits")) {
      found.put(
          hit.path("id").asString(),
          new Item(hit.at("/row/title").asString(), hit.at("/row/price").asLong()));
    }
    return found;
  }
}
