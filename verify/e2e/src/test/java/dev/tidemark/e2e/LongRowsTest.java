package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Patches take a row past the limits of a line and of a page, and it can still be read whole. */
class LongRowsTest {
  private static final String NAME = "long-rows";
  private static final List<Field> FIELDS =
      IntStream.range(0, 11).mapToObj(n -> Field.of("f" + n, FieldType.TEXT)).toList();

  @Test
  void everyPatchIsServedAlsoAfterAPublishForOtherShards() {
    // Each waiting patch is charged the whole row, for which the shared cluster may lack the room.
    try (LocalCluster cluster = Clusters.named(NAME).nodes(2).memory(512 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      Admin admin = client.admin();
      admin.create(NAME, CreateRequest.of(2, 1, FIELDS));
      for (Field field : FIELDS) {
        client.write(NAME, new Batch().upsert("a", Map.of(field.name(), textOf(field))));
      }
      assertWhole(client);

      admin.createDraft(NAME, "next", DraftRequest.CURRENT.withShards(3));
      admin.publish(NAME, "next", PublishRequest.DEFAULTS);
      assertWhole(client);
    }
  }

  /** The last is short enough to go through the log. */
  private static String textOf(Field field) {
    return " ".repeat(field.equals(FIELDS.getLast()) ? 10 : 1_000_000) + field.name();
  }

  private static void assertWhole(TidemarkClient client) {
    var last = SearchRequest.builder().text("f10").limit(1);
    long saved = client.admin().status(NAME).saved();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> client.admin().status(NAME).current().through() >= saved);
    last.minChange(saved);
    JsonNode row = client.search(NAME, last.build()).hits().getFirst().row().tree();
    assertThat(FIELDS).allMatch(field -> row.get(field.name()).asString().equals(textOf(field)));
  }
}
