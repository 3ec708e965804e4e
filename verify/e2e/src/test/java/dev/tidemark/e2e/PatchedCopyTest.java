package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A small patch of every row of a copy, where the old and new rows just fit together. Each
 * compaction that runs beside the patches stores the patched rows.
 */
@Tag("slow")
class PatchedCopyTest {
  private static final int ROWS = 17_000;

  private final Random random = new Random(1);
  private final List<String> words = Stream.generate(this::word).limit(5_000).toList();

  private String word() {
    return random
        .ints(random.nextInt(3, 10), 'a', 'z' + 1)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private String text() {
    return random.ints(60, 0, words.size()).mapToObj(words::get).collect(Collectors.joining(" "));
  }

  /** The copy of one shard stays loaded, and that of four has to give way. */
  @ParameterizedTest
  @CsvSource({"1, true", "4, true", "4, false"})
  void itIsPublishedAndItsRowsAreThenStoredOnce(int shards, boolean ofText) {
    try (LocalCluster cluster = Clusters.named("patched-copy").nodes(2).memory(32 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      List<Field> fields =
          List.of(
              Field.of("text", FieldType.TEXT),
              Field.of("rank", FieldType.LONG),
              Field.of("stock", FieldType.LONG),
              Field.of("note", FieldType.TEXT));
      client.admin().create("shop", CreateRequest.of(shards, 2, fields));
      for (int from = 0; from < ROWS; from += 2_000) {
        var batch = new Batch();
        for (int id = from; id < Math.min(ROWS, from + 2_000); id++) {
          batch.put("p" + id, Map.of("rank", id, "text", text()));
        }
        client.write("shop", batch);
      }
      long before = Eventually.settled(client, "shop").bytes();

      client.admin().createDraft("shop", "next", DraftRequest.CURRENT);
      var patches = new Batch();
      Map<String, ?> values = ofText ? Map.of("stock", 1, "note", "") : Map.of("stock", 1);
      IntStream.range(0, ROWS).forEach(id -> patches.patch("p" + id, values));
      client.write("shop/next", patches);
      var http = new Http(cluster.url());
      String publish = "/v1/collections/shop/drafts/next/publish";
      Eventually.holds(
          () ->
              assertThat(http.post(publish, "{}", "Idempotency-Key", "once").body())
                  .startsWith("{\"change\""));

      assertThat(Eventually.settled(client, "shop").bytes()).isLessThan(before * 3 / 2);
      var patched = SearchRequest.builder().filter(List.of(Filter.eq("stock", 1))).build();
      assertThat(client.search("shop", patched).total()).isEqualTo(ROWS);
    }
  }
}
