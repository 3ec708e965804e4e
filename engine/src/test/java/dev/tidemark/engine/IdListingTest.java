package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The pages of a delete by filter have every match once, and are few. */
class IdListingTest extends ShelfTest {
  @Test
  void shortIdsTakeOnePage() {
    assertThat(pagesOf(9_000, 0, _ -> true)).isEqualTo(1);
  }

  @Test
  void longIdsTakeAPageForEachEightMebibytesAndOneToFindTheEnd() {
    shelf = new Shelf(Engine.configured(), Samples.rules(2), folder);
    assertThat(pagesOf(45_000, 400, _ -> true)).isEqualTo(4);
  }

  @Test
  void aNodeThatStopsAtTheLimitLosesNone() {
    assertThat(pagesOf(9_000, 0, shard -> shard != 2)).isEqualTo(3);
  }

  private int pagesOf(int count, int pad, IntPredicate listsIds) {
    List<String> ids =
        IntStream.range(0, count).mapToObj(n -> n + "x".repeat(pad + n % 90)).sorted().toList();
    shelf.seal(rows(ids.stream().map(id -> "{'id':'" + id + "'}").toArray(String[]::new)));
    Slice slice = shelf.slice();
    var search = SearchRequest.builder().select(List.of()).limit(Limits.MAX_HITS);
    var found = new ArrayList<String>();
    int pages = 0;
    SearchResponse page;
    do {
      Query plain = Query.compile(shelf.spec(), search.build());
      var parts = new ArrayList<Partial>();
      for (int shard = 0; shard < shelf.spec().shards(); shard++) {
        Query asked = listsIds.test(shard) ? plain.listingIds() : plain;
        parts.add(slice.search(asked, ShardSet.of(shard), Shelf.noDeadline()));
      }
      parts.add(plain.listingIds().add(parts.removeLast(), parts.removeLast()));
      page = plain.listingIds().merge(1, 1, parts);
      page.hits().stream().map(Hit::id).forEach(found::add);
      search.cursor(page.cursor());
      pages += page.hits().isEmpty() ? 0 : 1;
    } while (page.cursor() != null);
    assertThat(found.equals(ids)).as("%d of %d ids, in order", found.size(), count).isTrue();
    return pages;
  }
}
