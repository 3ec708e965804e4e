package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.write.Arrival;
import dev.tidemark.node.relay.Submission;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeylessWritesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | "reindex": [{"segment": 1, "remove": ["deleted"]}]
          1 | "remove": [1]
          """)
  void onlyAChangeThatCannotBeMeantTwiceIsItsOwnKey(int changes, String seal) {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    var service =
        new SampleService() {
          @Override
          public CompletableFuture<Long> submit(
              String collection, Submission change, Arrival arrival) {
            keys.add(change.key());
            return super.submit(collection, change, arrival);
          }
        };
    String body = "{\"collection_id\": 1, \"change\": {\"type\": \"seal\", " + seal + "}}";
    try (var server = new TestServer(service)) {
      for (int sent = 0; sent < 2; sent++) {
        assertThat(server.send("POST /v1/collections/shop/changes", body).status()).isEqualTo(200);
      }
    }
    assertThat(keys).hasSize(changes);
  }
}
