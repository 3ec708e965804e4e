package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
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
        () -> slice.search(query, query.shards(), Shelf::noDeadline, new HeapAllowance(1 << 20));

    assertThatThrownBy(withLittleHeap::run).isInstanceOf(HeapAllowance.Exceeded.class);
    assertThat(shelf.search(slice, OAK).total()).isEqualTo(100);
    withLittleHeap.run();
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
