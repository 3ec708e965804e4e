package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What it may cost to look for words in a keyword. */
class KeywordQueryTest extends ShelfTest {
  private static final SearchRequest OAK =
      SearchRequest.builder().query("oak").weights(Map.of("brand", 1.0)).limit(0).build();

  private void seal(int from, int count) {
    String pad = " elm".repeat(999);
    shelf.seal(
        rows(
            IntStream.range(from, from + count)
                .mapToObj(id -> "{'id':'%d','brand':'oak %d%s'}".formatted(id, id, pad))
                .toArray(String[]::new)));
  }

  @Test
  void aLargeIndexIsBuiltOnlyWhereThereIsHeapForItAndThenKept() {
    seal(0, 100);
    Slice slice = shelf.slice();
    Query query = Query.compile(shelf.spec(), OAK);
    Runnable withLittleHeap =
        () ->
            slice.search(
                query,
                query.shards(),
                Shelf::noDeadline,
                new HeapAllowance(1 << 20),
                IdleCores.NONE);

    assertThatThrownBy(withLittleHeap::run).isInstanceOf(HeapAllowance.Exceeded.class);
    assertThat(shelf.search(slice, OAK).total()).isEqualTo(100);
    withLittleHeap.run();
  }

  @Test
  void aWordOfManyValuesTakesLittleHeapAndIsChargedForIt() {
    int count = 40_000;
    shelf.seal(
        rows(
            IntStream.range(0, count)
                .mapToObj(id -> "{'id':'%d','brand':'oak %d'}".formatted(id, id))
                .toArray(String[]::new)));
    Slice slice = shelf.slice();
    SearchRequest request = OAK.toBuilder().query("oak ".repeat(16)).build();
    assertThat(shelf.search(slice, request).total()).isEqualTo(count);

    Query query = Query.compile(shelf.spec(), request);
    var aByteARow = new HeapAllowance(16L * count);
    slice.search(query, query.shards(), Shelf::noDeadline, aByteARow, IdleCores.NONE);
    var little = new HeapAllowance(100);
    assertThatThrownBy(
            () -> slice.search(query, query.shards(), Shelf::noDeadline, little, IdleCores.NONE))
        .isInstanceOf(HeapAllowance.Exceeded.class);
  }

  @Test
  void eachValueOfARowThatHasTheWordAddsToItsScore() {
    shelf.seal(
        rows(
            "{'id':'a','brand':['oak 1']}",
            "{'id':'b','brand':['oak 1','oak 2']}",
            "{'id':'c','brand':['oak 1','oak 2','oak 3']}",
            "{'id':'d','brand':['oak 1','oak 2','oak 3','oak 4']}"));
    assertThat(shelf.search(shelf.slice(), OAK.toBuilder().limit(4).build()).hits())
        .map(Hit::id)
        .containsExactly("d", "c", "b", "a");
  }

  @Test
  void aValueThatManySegmentsHaveCountsOnce() {
    String pad = " elm".repeat(999);
    for (int seal = 0; seal < 90; seal++) {
      int from = 100 * seal;
      shelf.seal(
          rows(
              IntStream.range(0, 100)
                  .mapToObj(n -> "{'id':'%d','brand':'oak %d%s'}".formatted(from + n, n, pad))
                  .toArray(String[]::new)));
    }
    assertThat(shelf.search(shelf.slice(), OAK).total()).isEqualTo(9_000);
  }

  @Test
  void aCopyAnswersHoweverManyOfTheValuesItsShardsHave() {
    shelf = new Shelf(Engine.configured(), Samples.rules(64), folder);
    String pad = " elm".repeat(999);
    String brands =
        IntStream.range(0, 200).mapToObj(n -> "'oak " + n + pad + "'").collect(joining(","));
    shelf.seal(rows("{'id':'a','brand':[" + brands + "]}"));
    ShardSet held = ShardSet.of(ShardHash.shard("a", 64));

    Partial part =
        shelf.slice(held, null).search(Query.compile(shelf.spec(), OAK), held, Shelf.noDeadline());
    assertThat(part.levels()).map(Matches::total).containsExactly(1L);
  }

  @Test
  void valuesOfManyRunsMatchAndScoreAsThoseOfOne() {
    shelf =
        new Shelf(
            Engine.configured(), new BuildRules(Samples.spec(1), 0, 64 << 20, 64 << 20), folder);
    Slice one = shelf.sliceOfOnly(padded(0));
    Slice many = shelf.sliceOfOnly(padded(4_000));
    for (String words : List.of("oak", "oak 77", "tabl", "tabel 799", "zinc tables", "ash 5 red")) {
      SearchRequest.Builder search = OAK.toBuilder().select(List.of()).limit(1_000);
      for (SearchRequest each :
          List.of(search.query(words).build(), search.query(null).text(words).build())) {
        assertThat(shelf.search(many, each)).as("%s", each).isEqualTo(shelf.search(one, each));
      }
    }
    assertThat(shelf.search(many, OAK).total()).isEqualTo(800);
  }

  @Test
  void nothingIsIndexedPastTheDeadline() {
    shelf =
        new Shelf(
            Engine.configured(), new BuildRules(Samples.spec(1), 0, 64 << 20, 64 << 20), folder);
    Slice slice = shelf.sliceOfOnly(padded(4_000));
    Query query = Query.compile(shelf.spec(), OAK);

    assertThatThrownBy(() -> slice.search(query, query.shards(), System.nanoTime() - 1))
        .hasMessageContaining("deadline");
    assertThatThrownBy(
            () ->
                slice.search(
                    query,
                    query.shards(),
                    Shelf::noDeadline,
                    new HeapAllowance(1 << 20),
                    IdleCores.NONE))
        .as("the indexes are still to be built")
        .isInstanceOf(HeapAllowance.Exceeded.class);
  }

  /** Each row's two values lie far apart in the order of values. */
  private List<Row> padded(int dots) {
    return rows(
        IntStream.range(0, 800)
            .mapToObj(
                n ->
                    "{'id':'%1$d','brand':['ash oak %1$d %2$s','zinc %3$s %1$d %2$s']}"
                        .formatted(n, ".".repeat(dots), n % 3 == 0 ? "oak" : "table"))
            .toArray(String[]::new));
  }
}
