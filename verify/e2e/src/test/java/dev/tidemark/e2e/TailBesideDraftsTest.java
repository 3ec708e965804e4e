package dev.tidemark.e2e;

import static dev.tidemark.e2e.Revised.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Small writes beside a draft need no worker, and a publish has each of them in its place. The
 * draft's own are refused without one, and leave no trace.
 */
class TailBesideDraftsTest {
  private static LocalCluster cluster;
  private static Http http;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("tail-beside-drafts").nodes(2).start();
    http = new Http(cluster.url());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"empty, false", "empty, true", "current, false", "current, true"})
  void aPublishHasAllThatWasSavedWithoutAWorker(String from, boolean follow) {
    String shop = Revised.path(from + "-" + follow);
    String draft = shop + "/drafts/next";
    SetUp.run(() -> http.put(shop, "{\"fields\": {\"price\": \"long\"}}").ok());
    write(shop, "{'id': 'revised', 'price': 1, '_revision': 9}");
    http.put(draft, json("{'from': '%s', 'follow': %s}".formatted(from, follow))).ok();
    Eventually.holds(() -> assertThat(http.post(draft + "/search", "{}").status()).isEqualTo(200));
    write(draft, "{'id': 'own', 'price': 2}", "{'id': 'dear', 'price': 900}");
    cluster.process("w1").kill();
    Http.Reply refused = http.post(draft + "/rows", json("{'id': 'refused', 'price': 1}"));
    assertThat(refused.json().at("/error/retryable").asBoolean()).as(refused.body()).isTrue();
    write(shop, "{'id': 'a', 'price': 3}", "{'id': 'b', 'price': 800}");
    write(shop, "{'id': 'revised', '_delete': true}");
    write(shop, "{'id': 'revised', 'price': 4}");
    read(() -> http.post(shop + "/delete", json("{'filter': [{'field': 'price', 'gte': 500}]}")));
    write(shop, "{'id': 'a', '_patch': true, 'price': 5}", "{'id': 'late', 'price': 700}");
    assertThat(prices(shop)).isEqualTo(Map.of("a", 5, "revised", 4, "late", 700));

    cluster.process("w1").start();
    read(() -> http.post(draft + "/publish", "{}", "Idempotency-Key", "publish"));
    write(shop, "{'id': 'revised', 'price': 6, '_revision': 8}");
    assertThat(prices(shop)).isEqualTo(Map.of("a", 5, "revised", 4, "late", 700, "own", 2));
  }

  private static void write(String path, String... lines) {
    read(() -> http.post(path + "/rows", json(String.join("\n", lines))));
  }

  private static Map<String, Integer> prices(String path) {
    String search =
        json("{'min_change': %s}").formatted(read(() -> http.get(path)).required("saved"));
    var prices = new HashMap<String, Integer>();
    for (JsonNode hit : read(() -> http.post(path + "/search", search)).required("hits")) {
      prices.put(hit.required("id").asString(), hit.requiredAt("/row/price").asInt());
    }
    return prices;
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
