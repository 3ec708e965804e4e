package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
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
  void deadRowsDoNotCountTowardsTheLimit() {
    int count = Limits.MAX_SEARCHED_KEYWORD_BYTES / 4_000 * 11 / 10;
    seal(0, count);
    Slice before = shelf.slice();
    shelf.seal(
        rows(
            IntStream.range(100, count)
                .mapToObj(id -> "{'id':'%d','_delete':true}".formatted(id))
                .toArray(String[]::new)));
    Slice after = shelf.slice();
    assertThat(shelf.search(after, OAK).total()).isEqualTo(100);

    shelf.seal(rows("{'id':'0','_delete':true}"));
    assertThat(shelf.search(shelf.slice(), OAK).total()).isEqualTo(99);
    assertThat(shelf.search(after, OAK).total()).isEqualTo(100);
    assertThatThrownBy(() -> shelf.search(before, OAK)).hasMessageContaining("a text field");
  }

  @Test
  void aValueThatManySegmentsHaveCountsOnce() throws IOException {
    try (var plain = new Shelf(Engine.configured(), Samples.rules(4), folder)) {
      sealWithLongValuesAndShort(plain);
      assertAnswersAsFor(plain);
    }
  }

  private void sealWithLongValuesAndShort(Shelf plain) {
    String pad = " elm".repeat(999);
    var random = new SplittableRandom(1);
    for (int seal = 0; seal < 45; seal++) {
      var lines = new ArrayList<String>();
      for (int row = 0; row < 120; row++) {
        String values =
            random
                .ints(2, 0, 20 + 10 * seal)
                .mapToObj(n -> "'%s%s'".formatted(nameOf(n), "%1$s"))
                .collect(joining(","));
        lines.add("{'id':'%d','brand':[%s]}".formatted(random.nextInt(200_000), values));
      }
      seal(shelf, lines, pad);
      seal(plain, lines, " elm");
    }
    for (int seal = 0; seal < 45; seal++) {
      int from = 1_000_000 + 100 * seal;
      List<String> lines =
          IntStream.range(0, 100)
              .mapToObj(n -> "{'id':'%d','brand':'%s%%s'}".formatted(from + n, nameOf(n)))
              .toList();
      seal(shelf, lines, pad);
      seal(plain, lines, " elm");
    }
  }

  private void assertAnswersAsFor(Shelf plain) {
    Slice crowded = shelf.slice();
    Slice roomy = plain.slice();
    SearchRequest page = OAK.toBuilder().limit(1_000).select(List.of()).build();
    for (SearchRequest.Builder search :
        List.of(
            page.toBuilder(),
            page.toBuilder().query("walnut 307 "),
            page.toBuilder().query("3"),
            page.toBuilder().query("walnot 44 "),
            page.toBuilder().query(null).text("walnut 301"),
            page.toBuilder().query(null).phrases(List.of("oak 42")))) {
      SearchResponse answer = shelf.search(crowded, search.build());
      assertThat(answer.hits()).isNotEmpty();
      assertThat(answer.hits()).isEqualTo(plain.search(roomy, search.build()).hits());
      assertThat(answer.total()).isEqualTo(plain.search(roomy, search.build()).total());
    }
  }

  private static String nameOf(int value) {
    return (value % 2 == 0 ? "oak " : "walnut ") + value;
  }

  private void seal(Shelf into, List<String> lines, String pad) {
    into.seal(rows(lines.stream().map(line -> line.formatted(pad)).toArray(String[]::new)));
  }

  @Test
  void aCopyWithFewOfTheShardsHasTheWholeLimit() throws IOException {
    try (var wide = new Shelf(Engine.configured(), Samples.rules(64), folder)) {
      List<String> lines =
          IntStream.range(0, 20_000)
              .filter(id -> ShardHash.shard(Integer.toString(id).getBytes(UTF_8), 64) == 1)
              .mapToObj(id -> "{'id':'%d','brand':'oak %d%%s'}".formatted(id, id % 300))
              .toList();
      seal(wide, lines, " elm".repeat(999));
      ShardSet held = ShardSet.of(1);
      Query query = Query.compile(wide.spec(), OAK);

      Partial part = wide.slice(held, null).search(query, held, Shelf.noDeadline());
      assertThat(part.levels().getFirst().total()).isEqualTo(lines.size());
    }
  }

  @Test
  void pastTheLimitItIsRefusedBeforeAnythingIsIndexed() {
    int count = Limits.MAX_SEARCHED_KEYWORD_BYTES / 4_000 / 2 * 11 / 10;
    seal(0, count);
    seal(count, count);

    assertThatThrownBy(() -> shelf.search(shelf.slice(), OAK))
        .hasMessageContaining("make it a text field");
  }

  @Test
  @KnownBug(id = "FIND-20", fails = "Expecting code to raise a throwable")
  void soItIsWhereEachCopyHasOneShard() {
    int count = Limits.MAX_SEARCHED_KEYWORD_BYTES / 4_000 / 2 * 11 / 10;
    seal(0, count);
    seal(count, count);
    Function<Query, List<Partial>> onFourNodes =
        query ->
            IntStream.range(0, 4)
                .mapToObj(ShardSet::of)
                .map(held -> shelf.slice(held, null).search(query, held, Shelf.noDeadline()))
                .toList();

    assertThatThrownBy(() -> Query.compile(shelf.spec(), OAK).answer(1, 1, onFourNodes))
        .hasMessageContaining("make it a text field");
  }

  @Test
  void soIsACopyWhoseOneShardIsPastIt() {
    List<String> lines =
        IntStream.iterate(0, id -> id + 1)
            .filter(id -> ShardHash.shard(Integer.toString(id).getBytes(UTF_8), 4) == 1)
            .limit(Limits.MAX_SEARCHED_KEYWORD_BYTES / 4_000 * 11 / 10)
            .mapToObj(id -> "{'id':'%d','brand':'oak %1$d%%s'}".formatted(id))
            .toList();
    seal(shelf, lines.subList(0, 4_000), " elm".repeat(999));
    seal(shelf, lines.subList(4_000, lines.size()), " elm".repeat(999));
    ShardSet held = ShardSet.of(1);
    Query query = Query.compile(shelf.spec(), OAK);

    assertThatThrownBy(() -> shelf.slice(held, null).search(query, held, Shelf.noDeadline()))
        .hasMessageContaining("make it a text field");
  }
}
