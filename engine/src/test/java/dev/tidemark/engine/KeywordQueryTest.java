package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ShardSet;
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
  @KnownBug(id = "FIND-10", fails = "make it a text field")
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
  void pastTheLimitEveryCopyRefusesAtOnce() {
    int count = Limits.MAX_SEARCHED_KEYWORD_BYTES / 4_000 / 2 * 11 / 10;
    seal(0, count);
    seal(count, count);
    Query query = Query.compile(shelf.spec(), OAK);

    for (ShardSet held : new ShardSet[] {shelf.spec().allShards(), ShardSet.of(1)}) {
      assertThatThrownBy(() -> shelf.slice(held, null).search(query, held, Shelf.noDeadline()))
          .hasMessageContaining("make it a text field");
    }
  }
}
