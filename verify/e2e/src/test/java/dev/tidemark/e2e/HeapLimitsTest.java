package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The rows that take the most heap to build, on processes that have little. */
@Tag("slow")
class HeapLimitsTest {
  private static final CreateRequest PARTS =
      CreateRequest.of(
          1, 1, List.of(Field.of("codes", FieldType.TEXT), Field.of("price", FieldType.LONG)));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void smallWritesToManyCollectionsTakeTurnsInAWorkersHeap() {
    try (LocalCluster cluster =
            Clusters.named("small-writes-heap")
                .nodes(1)
                .memory(512 << 20)
                .jvmFlags(Role.WORKER, "-Xmx256m")
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      for (int c = 0; c < 60; c++) {
        client.admin().create("c" + c, PARTS);
      }
      byte[] body = new Batch().put("a", Map.of("codes", partNumbers(125_000))).toJsonLines();
      var http = new Http(cluster.url());
      try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int c = 0; c < 60; c++) {
          String path = "/v1/collections/c" + c + "/rows";
          writers.execute(() -> http.post(path, new String(body, StandardCharsets.UTF_8)));
        }
      }
      assertThat(cluster.processes(Role.WORKER)).allMatch(LocalProcess::isAlive, "alive");
      assertThat(client.write("c0", new Batch().delete("a"))).isPositive();
    }
  }

  /** The container has the node's budget and 300 MiB, as the manual says. */
  @Test
  void patchesOfTheLargestRowsAreServedByANodeInASmallContainer() {
    try (LocalCluster cluster =
            Clusters.named("patch-heap")
                .nodes(1)
                .memory(128 << 20)
                .jvmFlags(Role.NODE, "-XX:MaxRAM=428m")
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      client.admin().create("shop", PARTS);
      String chinese =
          random
              .ints(340_000, 0x4e00, 0x9fa0)
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      var patches = new Batch();
      List<String> texts = List.of(partNumbers(1_000_000), chinese, "\ufdfa".repeat(340_000));
      for (int id = 0; id < texts.size(); id++) {
        client.write("shop", new Batch().put("p" + id, Map.of("codes", texts.get(id))));
        patches.patch("p" + id, Map.of("price", 2));
      }
      SearchRequest patched =
          SearchRequest.builder()
              .filter(List.of(Filter.eq("price", 2)))
              .limit(0)
              .minChange(client.write("shop", patches))
              .timeoutMs(Limits.MAX_TIMEOUT_MS)
              .build();
      Eventually.holds(
          () -> {
            if (cluster.nodes().getFirst().isAlive()) {
              assertThat(client.search("shop", patched).total()).isEqualTo(texts.size());
            }
          });
      assertThat(cluster.nodes()).allMatch(LocalProcess::isAlive, "alive");
    }
  }

  /** The allowance is 300 MiB, and 128 for writes. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFeedOfPatchesKeepsANodeWithinItsAllowance() throws IOException {
    try (LocalCluster cluster = Clusters.named("patch-feed").nodes(1).memory(128 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      List<Field> fields =
          List.of(Field.of("details", FieldType.KEYWORD), Field.of("stock", FieldType.LONG));
      client.admin().create("shop", CreateRequest.of(4, 1, fields));
      for (int from = 0; from < 15_000; from += 1_000) {
        var rows = new Batch();
        for (int id = from; id < from + 1_000; id++) {
          rows.put("p" + id, Map.of("details", partNumbers(3_900)));
        }
        client.write("shop", rows);
      }
      for (int round = 0; round < 25; round++) {
        var patches = new Batch();
        Map<String, Object> stock = Map.of("stock", round);
        random
            .ints(0, 15_000)
            .distinct()
            .limit(3_000)
            .forEach(id -> patches.patch("p" + id, stock));
        Eventually.holds(
            () -> assertThatCode(() -> client.write("shop", patches)).doesNotThrowAnyException());
      }
      Eventually.settled(client, "shop");
      Path status = Path.of("/proc", Long.toString(cluster.nodes().getFirst().pid()), "status");
      long peakKib =
          Files.readAllLines(status).stream()
              .filter(line -> line.startsWith("VmHWM:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum();
      assertThat(peakKib >> 10).as("most resident MiB").isBetween(1L, 128L + 428);
    }
  }

  private String partNumbers(int length) {
    return random
        .longs(length / 13, 1L << 42, 1L << 46)
        .mapToObj(n -> "KX" + new StringBuilder(Long.toString(n, 36)).insert(4, '-'))
        .collect(Collectors.joining(" "));
  }
}
