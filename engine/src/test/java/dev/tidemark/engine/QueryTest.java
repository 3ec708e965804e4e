package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.Sort;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryTest extends ShelfTest {
  @Test
  void theShardHashIsMurmur3() {
    // The published test vectors are 0x248bfa47 and 0x2e4ff723.
    assertThat(ShardHash.shard("hello", 251)).isEqualTo(0x248bfa47 % 251);
    assertThat(ShardHash.shard("The quick brown fox jumps over the lazy dog", 256)).isEqualTo(0x23);
    // This one, 0xba6bd213, has its top bit set.
    assertThat(ShardHash.shard("test", 251)).isEqualTo(0xba6bd213L % 251);
  }

  @Test
  void errorsNameTheField() {
    SearchRequest request =
        SearchRequest.builder().filter(List.of(Filter.eq("price", "x"))).build();
    assertThatThrownBy(() -> Query.compile(shelf.spec(), request))
        .hasMessageContaining("\"price\"");
  }

  @Test
  void aLookUpReadsOnlyItsShardsAndExplainsThem() {
    Segment segment = shelf.seal(samples(50)).getFirst();
    Query query =
        Query.compile(
            shelf.spec(), SearchRequest.builder().ids(List.of("hello")).explain(true).build());
    assertThat(query.shards()).isEqualTo(ShardSet.of(3));
    Partial part = shelf.slice().search(query, query.shards(), Shelf.noDeadline()).servedBy("n1");
    assertThat(query.merge(1, 1, List.of(Partial.fromBytes(part.toBytes()))).explain())
        .isEqualTo(ShardView.of(ShardSet.of(3), "n1", List.of(Piece.whole(segment))));
  }

  @Test
  void partsMustCoverEachShardOnce() {
    Query query = Query.compile(shelf.spec(), SearchRequest.builder().build());
    Partial low = shelf.slice().search(query, ShardSet.range(0, 2), Shelf.noDeadline());
    Partial high = shelf.slice().search(query, ShardSet.range(1, 4), Shelf.noDeadline());
    assertThatThrownBy(() -> query.merge(1, 1, List.of(low))).hasMessageContaining("2-3");
    assertThatThrownBy(() -> query.merge(1, 1, List.of(low, high))).hasMessageContaining("overlap");
    assertThatThrownBy(
            () ->
                shelf.slice(ShardSet.of(0), null).search(query, query.shards(), Shelf.noDeadline()))
        .hasMessageContaining("lacks shards 1-3");
  }

  @Test
  void aSearchStopsAtItsDeadline() {
    shelf.seal(samples(5));
    Query query = Query.compile(shelf.spec(), SearchRequest.builder().build());
    assertThatThrownBy(() -> shelf.slice().search(query, query.shards(), System.nanoTime() - 1))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TIMEOUT));
  }

  @Test
  void aCursorOfAnotherOrderOrADamagedOneIsRefused() {
    shelf.seal(samples(50));
    SearchRequest.Builder search = SearchRequest.builder().sort(List.of(Sort.asc("brand")));
    String cursor = shelf.search(shelf.slice(), search.build()).cursor();
    for (String bad :
        List.of("", "!", "AQ", cursor.substring(0, cursor.length() - 4), cursor + "AAAA")) {
      assertThatThrownBy(() -> Query.compile(shelf.spec(), search.cursor(bad).build()))
          .isInstanceOf(TidemarkException.class)
          .hasMessageContaining("cursor");
    }
    search.cursor(cursor).sort(List.of(Sort.desc("brand")));
    assertThatThrownBy(() -> Query.compile(shelf.spec(), search.build()))
        .hasMessageContaining("another order");
  }

  @Test
  void theLongestCursorIsWithinItsLimit() {
    String row = "{'id':'%s','brand':'" + "x".repeat(Limits.MAX_KEYWORD_BYTES) + "'}";
    shelf.seal(rows(row.formatted("a".repeat(Limits.MAX_ID_BYTES)), row.formatted("b")));
    SearchRequest.Builder search =
        SearchRequest.builder()
            .limit(1)
            .sort(Collections.nCopies(Limits.MAX_SORTS, Sort.desc("brand")));
    search.cursor(shelf.search(shelf.slice(), search.build()).cursor());
    assertThat(shelf.search(shelf.slice(), search.build()).hits().getFirst().id()).isEqualTo("b");
  }

  @Test
  void aPairThatTwoPartsHaveCountsOnceTowardsTheLimit() {
    FacetCounts part = FacetCounts.forSearch(1).getFirst();
    int entry = part.add(new byte[] {'a'}, 0);
    IntStream.range(0, FacetCounts.MAX_PAIRS).forEach(group -> part.addPair(entry, group));
    FacetCounts sum = FacetCounts.forSearch(1).getFirst();
    sum.addAll(part);
    sum.addAll(part);
    assertThat(sum.top(FieldType.KEYWORD, 1))
        .containsExactly(new FacetCount("a", FacetCounts.MAX_PAIRS));
    sum.addPair(entry, -1);
    assertThatThrownBy(() -> sum.top(FieldType.KEYWORD, 1)).hasMessageContaining("1000000 pairs");
  }

  @Test
  void facetsWithTooManyValuesBetweenThemAreRefused() {
    List<FacetCounts> counts = FacetCounts.forSearch(2);
    IntStream.range(0, FacetCounts.MAX_VALUES)
        .forEach(n -> counts.get(n % 2).add(ByteBuffer.allocate(4).putInt(n).array(), 1));
    assertThat(counts.getLast().top(FieldType.KEYWORD, 1)).hasSize(1);
    counts.getFirst().add(new byte[1], 1);
    var sent = new Partial(ShardSet.of(0), 1, List.of(), counts, List.of());
    FacetCounts received = Partial.fromBytes(sent.toBytes()).levels().getFirst().facets().getLast();
    assertThatThrownBy(() -> received.top(FieldType.KEYWORD, 1))
        .hasMessageContaining("distinct values");
  }
}
