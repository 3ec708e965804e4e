package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Piece;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full compaction is ordered while the tail is never empty. */
class OrderedCompactionTest {
  private static final String NAME = "ordered";
  private static final int WRITERS = 8;

  @Test
  void itEndsBesideAStreamOfSmallWrites() {
    var writing = new AtomicBoolean(true);
    var written = new AtomicInteger();
    try (LocalCluster cluster = Clusters.named("ordered-compaction").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster);
        var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      SetUp.run(
          () ->
              new Http(cluster.url())
                  .put("/v1/collections/" + NAME, "{\"shards\": 1, \"copies\": 1, \"fields\": {}}")
                  .ok());
      write(client, IntStream.range(0, 20_000));
      Eventually.settled(client, NAME);
      Piece old = client.admin().currentPieces(NAME).pieces().getFirst();
      Path file = Path.of(cluster.store("first"), old.content().rows().file());
      for (int writer = 0; writer < WRITERS; writer++) {
        writers.execute(
            () -> {
              while (writing.get()) {
                write(client, IntStream.of(-1));
                written.incrementAndGet();
              }
            });
      }
      try {
        Eventually.holds(() -> assertThat(written).hasValueGreaterThan(10 * WRITERS));
        assertThat(file).exists();
        client.admin().compact(NAME);
        Eventually.holds(() -> assertThat(file).doesNotExist());
      } finally {
        writing.set(false);
      }
    }
  }

  private static void write(TidemarkClient client, IntStream ids) {
    String rows = ids.mapToObj("{\"id\": \"p%d\"}\n"::formatted).collect(Collectors.joining());
    client.write(NAME, rows.getBytes(UTF_8), UUID.randomUUID().toString());
  }
}
