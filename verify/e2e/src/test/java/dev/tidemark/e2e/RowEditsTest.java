package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What docs/rows.md promises, through a real cluster. */
class RowEditsTest {
  private static final String NAME = "edits";
  private static final int ROWS = 2_500;

  private final TidemarkClient client = Clusters.client(Clusters.shared());

  @BeforeEach
  void fill() {
    List<Field> fields =
        List.of(
            Field.of("title", FieldType.TEXT),
            Field.of("price", FieldType.LONG),
            Field.of("stock", FieldType.LONG));
    client.admin().create(NAME, CreateRequest.of(4, 2, fields));
    var batch = new Batch();
    IntStream.range(0, ROWS).forEach(n -> batch.put("r" + n, Map.of("title", "oak", "price", n)));
    client.write(NAME, batch);
  }

  @AfterEach
  void drop() {
    client.admin().drop(NAME);
    client.close();
  }

  @Test
  void twoFeedsThatPatchTheSameRowsLoseNothing() {
    long last =
        IntStream.range(0, 150)
            .boxed()
            .flatMap(
                n ->
                    Stream.of(Map.of("price", -1), Map.of("stock", 7))
                        .map(field -> new Batch().patch("r" + n, field)))
            // With writeAsync, the client would put the two patches of a row in order.
            .map(
                patch ->
                    CompletableFuture.supplyAsync(
                        () -> client.write(NAME, patch), Thread::startVirtualThread))
            .toList()
            .stream()
            .mapToLong(CompletableFuture::join)
            .max()
            .orElseThrow();
    SearchRequest.Builder both =
        where(Filter.eq("price", -1), Filter.eq("stock", 7)).text("oak").minChange(last);
    assertThat(search(both).total()).isEqualTo(150);
    compact();
    assertThat(search(both).total()).isEqualTo(150);
    assertThat(client.admin().status(NAME).rows()).isEqualTo(ROWS);
  }

  @Test
  void twoFeedsThatUpsertShareARowInEitherOrder() {
    Map<String, ?> words = Map.of("title", "elm");
    Map<String, ?> stock = Map.of("stock", 7);
    client.write(NAME, new Batch().upsert("a", words).upsert("b", 3, stock).upsert("r1", stock));
    long last =
        client.write(NAME, new Batch().upsert("a", stock).upsert("b", words).upsert("r1", words));
    SearchRequest.Builder both = where(Filter.eq("stock", 7)).text("elm").minChange(last);
    assertThat(search(both).total()).isEqualTo(3);
    compact();
    assertThat(search(both).total()).isEqualTo(3);
    assertThat(search(where(Filter.exists("price", true))).total()).isEqualTo(ROWS);
  }

  @Test
  void statusCountsEachIgnoredLineOnce() {
    Eventually.settled(client, NAME);
    Map<String, ?> stock = Map.of("stock", 7);
    client.write(NAME, new Batch().patch("r1", 5, stock).patch("unknown", stock));
    client.write(NAME, new Batch().patch("r1", 5, stock).put("r1", 4, stock).patch("r2", stock));
    awaitIgnored(3);
    var large = new Batch();
    IntStream.range(0, 2 * ROWS).forEach(n -> large.patch("r" + n, stock));
    client.write(NAME, large);
    awaitIgnored(3 + ROWS);

    compact();
    client.write(NAME, new Batch().delete("r1", 5));
    awaitIgnored(4 + ROWS);
  }

  private void awaitIgnored(long lines) {
    Eventually.holds(() -> assertThat(client.admin().status(NAME).ignoredLines()).isEqualTo(lines));
  }

  @Test
  void aRevisionOutlivesCompactionAndItsRow() {
    client.write(NAME, new Batch().put("r1", 17, Map.of("stock", 17)).delete("r2", 17));
    compact();
    long late =
        client.write(
            NAME,
            new Batch().patch("r1", 16, Map.of("stock", 16)).put("r2", 17, Map.of("stock", 1)));
    assertThat(search(where(Filter.exists("stock", true)).minChange(late)).hits())
        .singleElement()
        .satisfies(hit -> assertThat(hit.row()).hasToString("{\"stock\":17}"));
    assertThat(client.admin().buildRules(NAME).edits()).isTrue();
    assertThat(client.admin().status(NAME).rows()).isEqualTo(ROWS - 1);
  }

  @Test
  void aDeleteByFilterIsOneChangeHoweverOftenItIsSent() {
    List<Filter> dear = List.of(Filter.gt("price", 99));
    long change = client.delete(NAME, dear, "once");
    assertThat(search(where().minChange(change)).total()).isEqualTo(100);

    long again = client.write(NAME, new Batch().put("new", Map.of("price", 500)));
    assertThat(client.delete(NAME, dear, "once")).isEqualTo(change);
    assertThatThrownBy(() -> client.delete(NAME, List.of(Filter.gt("price", 0)), "once"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    assertThatThrownBy(() -> client.delete(NAME, List.of(Filter.eq("colour", "red"))))
        .hasMessageContaining("no field");
    long none = client.delete(NAME, List.of(Filter.lt("price", 0)));
    assertThat(none).isGreaterThan(again);
    assertThat(search(where().minChange(none)).total()).isEqualTo(101);
    assertThat(client.admin().status(NAME).rows()).isEqualTo(101);
  }

  @Test
  void addedFieldsAreMissingFromOlderRows() {
    Eventually.settled(client, NAME);
    Field added = Field.of("added", FieldType.DATE);
    for (Field field :
        List.of(
            added,
            added,
            Field.of("notes", FieldType.TEXT),
            new Field("look", FieldType.VECTOR, 2))) {
      client.admin().addField(NAME, field);
    }
    assertThatThrownBy(() -> client.admin().addField(NAME, Field.of("added", FieldType.LONG)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    Eventually.holds(
        () -> assertThat(search(where(Filter.exists("added", false))).total()).isEqualTo(ROWS));

    Map<String, ?> more =
        Map.of(
            "added", List.of("2025-05-31"), "notes", List.of("elm", "ash"), "look", List.of(1, 0));
    long change = client.write(NAME, new Batch().patch("r7", more));
    for (int round = 0; round < 2; round++) {
      SearchResponse found =
          search(where().text("oak ash").facets(List.of("added")).minChange(change));
      assertThat(found.total()).isOne();
      assertThat(found.facets().get("added"))
          .containsExactly(new FacetCount("2025-05-31T00:00:00Z", 1));
      assertThat(search(where().query("ash")).total()).isOne();
      assertThat(search(where(Filter.gt("added", "2025-05-30 23:00"))).total()).isOne();
      assertThat(search(where().vector(new VectorQuery("look", new float[] {1, 1}, 0))).total())
          .isOne();
      compact();
    }
  }

  private void compact() {
    Eventually.settled(client, NAME);
    client.admin().compact(NAME);
    Eventually.settled(client, NAME);
  }

  private static SearchRequest.Builder where(Filter... filters) {
    return SearchRequest.builder().filter(List.of(filters));
  }

  private SearchResponse search(SearchRequest.Builder request) {
    return client.search(NAME, request.build());
  }
}
