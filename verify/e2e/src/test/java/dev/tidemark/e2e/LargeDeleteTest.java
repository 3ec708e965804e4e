package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A delete by filter reads no file, however many rows match. */
@EnabledOnOs(OS.LINUX)
class LargeDeleteTest {
  private static final int ROWS = 50_000;

  private final Random random = new Random(1);

  @Test
  void itSearchesOnlyMemory() throws IOException {
    try (LocalCluster cluster = Clusters.named("large-delete").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      String definition =
          """
          {"copies": 1, "shards": 1, "fields": {"n": "long", "pad": "keyword"}}""";
      new Http(cluster.url()).put("/v1/collections/shop", definition).ok();
      String lines = IntStream.range(0, ROWS).mapToObj(this::row).collect(joining("\n"));
      client.write("shop", lines.getBytes(UTF_8), "rows");
      Eventually.settled(client, "shop");
      LocalProcess node = cluster.nodes().getFirst();
      long loaded = cachedBytes(node);

      long before = bytesRead(node);
      long change = client.delete("shop", List.of(Filter.gt("n", 9)));
      long read = bytesRead(node) - before;

      assertThat(read / loaded).as("passes over the files").isZero();
      assertThat(client.search("shop", SearchRequest.builder().minChange(change).build()).total())
          .isEqualTo(10);
    }
  }

  private String row(int n) {
    var pad = new byte[300];
    random.nextBytes(pad);
    return "{\"id\":\"p%d\",\"n\":%d,\"pad\":\"%s\"}"
        .formatted(n, n, Base64.getEncoder().encodeToString(pad));
  }

  private static long cachedBytes(LocalProcess node) throws IOException {
    try (Stream<Path> files = Files.list(node.dir().resolve("cache"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  /** From files and sockets. */
  private static long bytesRead(LocalProcess node) throws IOException {
    String rchar = Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "io")).getFirst();
    return Long.parseLong(rchar.replaceAll("\\D", ""));
  }
}
