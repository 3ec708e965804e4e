package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tiny patches of large rows, on a node that those rows half fill. */
class PatchRoomTest {
  private static final int ROWS = 4_000;
  private static final Field STOCK = Field.of("stock", FieldType.LONG);
  private static final Field NOTE = Field.of("note", FieldType.TEXT);

  /** They name a text field, so each makes a whole row. */
  private static Batch patches(int from, int to, int stock) {
    var batch = new Batch();
    IntStream.range(from, to)
        .forEach(id -> batch.patch("p" + id, Map.of("stock", stock, "note", "")));
    return batch;
  }

  private static void fill(TidemarkClient client, int rows) {
    List<Field> fields = List.of(Field.of("details", FieldType.KEYWORD), STOCK, NOTE);
    client.admin().create("shop", CreateRequest.of(4, 1, fields));
    client.write("shop", new Batch().put("tiny", Map.of()));
    var random = new Random(1);
    for (int from = 0; from < rows; from += 500) {
      var batch = new Batch();
      for (int id = from; id < from + 500; id++) {
        var details = new byte[1_800];
        random.nextBytes(details);
        batch.put("p" + id, Map.of("details", HexFormat.of().formatHex(details)));
      }
      client.write("shop", batch);
    }
    Eventually.settled(client, "shop");
  }

  @Test
  void aColumnOfEveryRowIsPatchedAtOnceOnAFullNodeAndNearAQuota() {
    int rows = 7_000;
    try (LocalCluster cluster = Clusters.named("patch-full").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      fill(client, rows);
      long bytes = client.admin().status("shop").bytes();
      assertThat(bytes).isGreaterThan(24 << 20);
      client.admin().setQuota("shop", bytes + bytes / 8);

      var batch = new Batch();
      IntStream.range(0, rows).forEach(id -> batch.patch("p" + id, 1, Map.of("stock", 2)));
      String all = new String(batch.toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", all).body())
          .startsWith("{\"change\"");

      Eventually.settled(client, "shop");
      var patched = SearchRequest.builder().filter(List.of(Filter.eq("stock", 2))).build();
      assertThat(client.search("shop", patched).total()).isEqualTo(rows);
    }
  }

  @Test
  void oneThatCouldNotBeSettledIsRefusedAndSmallerOnesAreAllServed() {
    try (LocalCluster cluster = Clusters.named("patch-room").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      fill(client, ROWS);

      String all = new String(patches(0, ROWS, 1).toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", all).body())
          .contains("no_room");

      long change = 0;
      for (int from = 0; from < ROWS; from += ROWS / 4) {
        change = client.write("shop", patches(from, from + ROWS / 4, 2));
      }
      SearchRequest patched =
          SearchRequest.builder()
              .filter(List.of(Filter.eq("stock", 2)))
              .minChange(change)
              .timeoutMs(Limits.MAX_TIMEOUT_MS)
              .build();
      assertThat(client.search("shop", patched).total()).isEqualTo(ROWS);
      Eventually.settled(client, "shop");
    }
  }

  @Test
  void aFewHugeRowsAmongManyTinyOnesCountByTheirOwnSize() {
    int huge = 40;
    try (LocalCluster cluster = Clusters.named("patch-huge").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      List<Field> fields = List.of(Field.of("details", FieldType.KEYWORD), STOCK, NOTE);
      client.admin().create("shop", CreateRequest.of(4, 1, fields));
      var random = new Random(1);
      for (int id = 0; id < huge; id++) {
        var details = new ArrayList<String>();
        for (int value = 0; value < 125; value++) {
          var bytes = new byte[1_800];
          random.nextBytes(bytes);
          details.add(HexFormat.of().formatHex(bytes));
        }
        var batch = new Batch().put("p" + id, Map.of("details", details));
        for (int tiny = 0; tiny < 500; tiny++) {
          batch.put("t" + id + "-" + tiny, Map.of("stock", 0));
        }
        client.write("shop", batch);
      }
      Eventually.settled(client, "shop");

      String all = new String(patches(0, huge, 1).toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", all).body())
          .contains("no_room");

      long change = 0;
      for (int from = 0; from < huge; from += 5) {
        change = client.write("shop", patches(from, from + 5, 2));
      }
      SearchRequest patched =
          SearchRequest.builder()
              .filter(List.of(Filter.eq("stock", 2)))
              .limit(0)
              .minChange(change)
              .timeoutMs(Limits.MAX_TIMEOUT_MS)
              .build();
      assertThat(client.search("shop", patched).total()).isEqualTo(huge);
      Eventually.settled(client, "shop");
    }
  }

  @Test
  void keywordsThatRowsShareCountOnceAgainstTheirPatches() {
    try (LocalCluster cluster = Clusters.named("patch-shared").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      List<Field> fields = List.of(Field.of("fits", FieldType.KEYWORD), STOCK, NOTE);
      client.admin().create("shop", CreateRequest.of(4, 1, fields));
      Map<String, Object> large = Map.of("fits", "Crew Cab Pickup ".repeat(250));
      for (int from = 0; from < 32_000; from += 4_000) {
        var batch = new Batch();
        for (int id = from; id < from + 4_000; id++) {
          batch.put("p" + id, id % 4 == 0 ? large : Map.of("stock", 0));
        }
        client.write("shop", batch);
      }
      Eventually.settled(client, "shop");

      String some = new String(patches(0, 8_000, 1).toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", some).body())
          .startsWith("{\"change\"");
      Eventually.settled(client, "shop");
    }
  }

  private static String word(int number) {
    return String.valueOf(number)
        .chars()
        .mapToObj(digit -> Character.toString('a' + digit - '0'))
        .collect(Collectors.joining());
  }

  /** The rows are tiny, and each patch is as large as the next. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatPatchesAddNeedsRoomToo(boolean vectors) {
    int rows = 12_000;
    try (LocalCluster cluster = Clusters.named("patch-fill").nodes(1).memory(24 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Field added =
          vectors ? new Field("added", FieldType.VECTOR, 256) : Field.of("added", FieldType.TEXT);
      client.admin().create("shop", CreateRequest.of(4, 1, List.of(added)));
      var tiny = new Batch();
      IntStream.range(0, rows).forEach(id -> tiny.put("p" + id, Map.of()));
      client.write("shop", tiny);
      Eventually.settled(client, "shop");
      var random = new Random(1);
      BiFunction<Integer, Integer, Batch> fill =
          (from, to) -> {
            var batch = new Batch();
            for (int id = from; id < to; id++) {
              Object value =
                  vectors
                      ? random.ints(256, 1, 10).boxed().toList()
                      : random
                          .ints(100, 0, 20_000)
                          .mapToObj(PatchRoomTest::word)
                          .collect(Collectors.joining(" "));
              batch.patch("p" + id, Map.of("added", value));
            }
            return batch;
          };

      String all = new String(fill.apply(0, rows).toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", all).body())
          .contains("no_room");
      for (int from = 0; from < rows / 4; from += 1_000) {
        client.write("shop", fill.apply(from, from + 1_000));
      }
      Eventually.settled(client, "shop");
    }
  }

  /** The large rows are under 8 KiB, and either share their segments with tiny ones or do not. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatPicksTheLargestOfSmallRowsIsRefusedAndSmallerOnesAreAllServed(boolean mixed) {
    int large = 4_500;
    try (LocalCluster cluster = Clusters.named("patch-skew").nodes(1).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      List<Field> fields = List.of(Field.of("details", FieldType.KEYWORD), STOCK, NOTE);
      client.admin().create("shop", CreateRequest.of(4, 1, fields));
      var random = new Random(1);
      for (int from = 0; from < large; from += 100) {
        var batch = new Batch();
        Batch small = mixed ? batch : new Batch();
        for (int id = from; id < from + 100; id++) {
          var details = new byte[2_000];
          random.nextBytes(details);
          batch.put("p" + id, Map.of("details", HexFormat.of().formatHex(details)));
          for (int tiny = 0; tiny < 10; tiny++) {
            small.put("t" + id + "-" + tiny, Map.of("stock", 0));
          }
        }
        client.write("shop", batch);
        if (!mixed) {
          client.write("shop", small);
        }
      }
      Eventually.settled(client, "shop");

      String all = new String(patches(0, large, 1).toJsonLines(), UTF_8);
      assertThat(new Http(cluster.url()).post("/v1/collections/shop/rows", all).body())
          .contains("no_room");

      long change = 0;
      for (int from = 0; from < large; from += 500) {
        change = client.write("shop", patches(from, from + 500, 2));
      }
      SearchRequest patched =
          SearchRequest.builder()
              .filter(List.of(Filter.eq("stock", 2)))
              .limit(0)
              .minChange(change)
              .timeoutMs(Limits.MAX_TIMEOUT_MS)
              .build();
      assertThat(client.search("shop", patched).total()).isEqualTo(large);
      Eventually.settled(client, "shop");
    }
  }
}
