package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conditions and deletes by filter on a field that a draft has with another type, or lacks. */
class RetypedDraftTest {
  private static final String NAME = "retyped";
  private static final String DRAFT = "retyped/next";
  private static final PublishRequest ANY_SHARE = new PublishRequest(null, 0.0);

  private final TidemarkClient client = Clusters.client(Clusters.shared());
  private final Admin admin = client.admin();

  @AfterEach
  void drop() {
    admin.drop(NAME);
    client.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DATE    | KEYWORD | true  | "2025-06-01T12:00"       | "eq":"2025-06-01"
          KEYWORD | DATE    | false | "2025-06-01T01:00+02:00" | "gte":"2025-06-01"
          LONG    | DOUBLE  | true  | 1748779200000000001      | "lt":1748779200000000100
          KEYWORD | TEXT    | false | "oak"                    | "eq":"oak"
          KEYWORD |         | true  | "oak"                    | "eq":"oak"
          """)
  void aCopyEndsWithTheRowsOfItsCollection(
      FieldType from, @Nullable FieldType to, boolean follow, String value, String test) {
    create(from);
    client.write(NAME, put(put(put(new Batch(), "gone", value), "patched", value), "kept", value));
    DraftRequest copy = DraftRequest.CURRENT.withFields(fields(to));
    admin.createDraft(NAME, "next", follow ? copy.following() : copy);
    Filter filter = filter(test);
    client.write(
        NAME,
        new Batch()
            .patch("patched", Map.of("n", 2, "_if", List.of(filter)))
            .patch("kept", Map.of("n", 3)));
    client.write(
        NAME, new Batch().patch("kept", Map.of("n", 4, "_if", List.of(Filter.except(filter)))));
    client.delete(NAME, List.of(filter, Filter.eq("n", 1)));
    client.write(NAME, new Batch().put("later", Map.of("n", 1)));

    admin.publish(NAME, "next", ANY_SHARE);

    assertThat(rows()).isEqualTo(Map.of("patched", 2L, "kept", 3L, "later", 1L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "lt":12.5        | 12.5 12.75 13
          "gt":12.5        | 12 12.25 12.5
          "lte":12.5       | 12.75 13
          "gte":12.5       | 12 12.25
          "eq":12.5        | 12 12.25 12.75 13
          "in":[12.25, 13] | 12 12.5 12.75
          """)
  void aDeleteRunsAgainOnAWidenedFieldWithTheBoundThatWasSent(String test, String left) {
    create(FieldType.LONG);
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withFields(fields(FieldType.DOUBLE)));
    var sizes = new Batch();
    List.of("12", "12.25", "12.5", "12.75", "13").forEach(size -> put(sizes, size, size));
    client.write(DRAFT, sizes);
    client.delete(NAME, List.of(filter(test)));

    admin.publish(NAME, "next", ANY_SHARE);

    assertThat(rows()).containsOnlyKeys(left.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DATE    | KEYWORD | "2025-06-01T12:00"       | "eq":"2025-06-01"
          KEYWORD | DATE    | "2025-06-01T01:00+02:00" | "gte":"2025-06-01"
          LONG    | DOUBLE  | 1748779200000000001      | "lt":1748779200000000100
          """)
  void aDeleteThatWouldMeanSomethingElseRefusesThePublish(
      FieldType from, FieldType to, String value, String test) {
    create(from);
    client.write(NAME, put(new Batch(), "gone", value));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withFields(fields(to)));
    client.write(DRAFT, put(new Batch(), "gone", value));
    client.delete(NAME, List.of(filter(test)));

    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("field \"f\"");
    assertThat(rows()).isEmpty();
  }

  private void create(FieldType type) {
    admin.create(NAME, CreateRequest.of(2, 1, fields(type)));
  }

  private static List<Field> fields(@Nullable FieldType type) {
    var fields = new ArrayList<>(List.of(Field.of("n", FieldType.LONG)));
    if (type != null) {
      fields.add(Field.of("f", type));
    }
    return fields;
  }

  private static Batch put(Batch batch, String id, String json) {
    return batch.put(id, Map.of("n", 1, "f", Json.MAPPER.readValue(json, Object.class)));
  }

  private static Filter filter(String test) {
    return Json.MAPPER.readValue("{\"field\":\"f\"," + test + "}", Filter.class);
  }

  private Map<String, Long> rows() {
    var all = SearchRequest.builder().minChange(admin.status(NAME).saved());
    return client.search(NAME, all.build()).hits().stream()
        .collect(Collectors.toMap(Hit::id, hit -> hit.row().tree().get("n").asLong()));
  }
}
