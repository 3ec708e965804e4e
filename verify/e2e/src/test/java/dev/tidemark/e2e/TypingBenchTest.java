package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TypingBenchTest {
  @Test
  void passesOnRightAnswersAndNoticesOneMissingRow() {
    try (LocalCluster cluster = Clusters.named("typing").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Cli.Result right = bench(cluster);
      assertThat(right.out()).contains("keystroke", "recall 1.000", " 0 faults");
      assertThat(right.exitCode()).isZero();

      new Http(cluster.url())
          .post("/v1/collections/bench-typing/rows", "{\"id\": \"p777\", \"_delete\": true}");
      Eventually.settled(client, "bench-typing");
      Cli.Result wrong = bench(cluster, "--loaded", "--writes=0", "--kinds=all_facets");
      assertThat(wrong.out()).contains("its total is 1999, not from 2000 to 2000");
      assertThat(wrong.exitCode()).isEqualTo(1);
    }
  }

  private static Cli.Result bench(LocalCluster cluster, String... more) {
    Stream<String> usual =
        Stream.of(
            "bench",
            "typing",
            "--rows=2000",
            "--seed=1",
            "--warmup=0",
            "--searches=3",
            "--url=" + cluster.url());
    return Cli.OFFLINE.run(Stream.concat(usual, Stream.of(more)).toArray());
  }
}
