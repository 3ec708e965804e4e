package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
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
    try (TidemarkClient client = Clusters.client(Clusters.shared())) {
      Admin admin = client.admin();
      admin.create(NAME, CreateRequest.of(2, 1, FIELDS));
      for (Field field : FIELDS) {
        client.write(NAME, new Batch().upsert("a", Map.of(field.name(), textOf(field))));
      }
      assertWhole(client);

      admin.createDraft(NAME, "next", DraftRequest.CURRENT.withShards(3));
      admin.publish(NAME, "next", PublishRequest.DEFAULTS);
      assertWhole(client);
      admin.drop(NAME);
    }
  }

  /** The last is short enough to go through the log. */
  private static String textOf(Field field) {
    return " ".repeat(field.equals(FIELDS.getLast()) ? 10 : 1_000_000) + field.name();
  }

  private static void assertWhole(TidemarkClient client) {
    var last = SearchRequest.builder().text("f10").limit(1);
    last.minChange(client.admin().status(NAME).saved());
    JsonNode row = client.search(NAME, last.build()).hits().getFirst().row().tree();
    assertThat(FIELDS).allMatch(field -> row.get(field.name()).asString().equals(textOf(field)));
  }
}
