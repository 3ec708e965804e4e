package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.State;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** More on-demand collections than the nodes can hold. The simulator's SleepTest has the races. */
class OnDemandTest {
  private static final int SHOPS = 8;
  private static final int ROWS = 2_000;

  @Test
  void shopsTakeTurnsInMemoryAndKeepEveryWrite() {
    try (LocalCluster cluster = Clusters.named("on-demand").nodes(2).memory(8 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      var http = new Http(cluster.url());
      Cli cli = Cli.of(cluster);
      List<String> shops = IntStream.range(0, SHOPS).mapToObj(n -> "shop" + n).toList();
      for (String shop : shops) {
        assertThat(cli.ok("create", shop, "--field=code:keyword", "--residency=on_demand"))
            .contains("is asleep");
        client.write(shop, rows());
      }

      for (int round = 1; round <= 2; round++) {
        for (String shop : shops) {
          long change = client.write(shop, new Batch().delete(String.valueOf(round)));
          SearchRequest all = SearchRequest.builder().minChange(change).timeoutMs(30_000).build();
          Eventually.holds(() -> client.search(shop, all));
          assertThat(client.search(shop, all).total()).isEqualTo(ROWS - round);
        }
      }
      assertThat(client.admin().collections())
          .extracting(CollectionSummary::state)
          .contains(State.ASLEEP);

      assertThat(http.put("/v1/collections/shop0/residency", "{\"residency\": \"disk\"}").status())
          .isEqualTo(400);
      assertThat(http.put("/v1/collections/shop0/residency", "{}").status()).isEqualTo(400);
      JsonNode kept = cli.json("residency", "shop0", "memory", "--wait");
      assertThat(kept.path("residency").asString()).isEqualTo("memory");
      assertThat(kept.path("state").asString()).isEqualTo("settled");
    }
  }

  /** About 1.5 MB that cannot be compressed. */
  private static Batch rows() {
    var random = new Random(1);
    var batch = new Batch();
    for (int id = 0; id < ROWS; id++) {
      batch.put(
          String.valueOf(id),
          Map.of("code", random.longs(45).mapToObj(Long::toHexString).toList()));
    }
    return batch;
  }
}
