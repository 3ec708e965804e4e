package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.engine.search.SearchSteps;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values that a page is sorted by can take far more heap than the fields that it selects. */
class LongSortValuesTest extends ShelfTest {
  private static final int ROWS = 1_200;
  private static final String LONG = "b".repeat(Limits.MAX_KEYWORD_BYTES - 4);

  private Slice slice;

  @BeforeEach
  void fill() {
    seal(0, ROWS, n -> LONG + "%04d".formatted(n));
  }

  private void seal(int from, int to, IntFunction<String> brand) {
    shelf.seal(
        rows(
            IntStream.range(from, to)
                .mapToObj(
                    n ->
                        "{'id':'%d','title':'oak','rev':%1$d,'brand':'%s'}"
                            .formatted(n, brand.apply(n)))
                .toArray(String[]::new)));
    slice = shelf.slice();
  }

  private static SearchRequest.Builder byFourKeys() {
    return SearchRequest.builder()
        .sort(Collections.nCopies(Limits.MAX_SORTS, Sort.asc("brand")))
        .select(List.of("rev"));
  }

  @Test
  void theyAreCharged() {
    Query query = Query.compile(shelf.spec(), byFourKeys().limit(100).build());
    var heap = new HeapAllowance(1 << 20);

    assertThatThrownBy(
            () -> slice.search(query, query.shards(), Shelf::noDeadline, heap, IdleCores.NONE))
        .isInstanceOf(HeapAllowance.Exceeded.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "790, 20", "800, 400", "1100, 1000", "10000, 1000"})
  void aDeepPageIsReadInPartsThatEachFit(int offset, int limit) {
    SearchRequest request =
        byFourKeys().query("oak").stats(List.of("rev")).offset(offset).limit(limit).build();
    assertThatThrownBy(() -> shelf.search(slice, request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
    assertThat(Queries.compile(shelf.spec(), request).mayFitInSteps()).isTrue();

    SearchResponse page = inSteps(request);
    SearchResponse byNumber =
        shelf.search(slice, request.toBuilder().sort(List.of(Sort.asc("rev"))).build());
    assertThat(page.withCursor(null)).isEqualTo(byNumber.withCursor(null));
    assertThat(page.cursor() == null).isEqualTo(byNumber.cursor() == null);
    if (page.cursor() != null) {
      assertThat(inSteps(request.toBuilder().offset(0).cursor(page.cursor()).build()).hits())
          .first()
          .extracting(Hit::id)
          .isEqualTo("" + (offset + limit));
    }
  }

  @Test
  void itsSkippedRowsStillCount() {
    SearchRequest request =
        byFourKeys().select(null).highlight(List.of("brand")).query("oak").offset(1_190).build();

    assertThatThrownBy(() -> inSteps(request)).hasMessageContaining("a page's rows");
  }

  @Test
  void aSearchThatHasNoCursorIsRefusedWhereverItsShardsAre() {
    SearchRequest request = byFourKeys().groupBy("brand").offset(510).build();

    assertThatThrownBy(() -> shelf.search(slice, request)).hasMessageContaining("sort values");
    assertThatThrownBy(() -> inSteps(request)).hasMessageContaining("sort values");
    assertThat(inSteps(request.toBuilder().offset(500).build()).hits().getFirst().id())
        .isEqualTo("500");
  }

  @Test
  void longValuesOfGroupsDoNotCount() {
    seal(ROWS, 4 * ROWS, n -> LONG + "%04d".formatted(n / 2 + ROWS / 2));
    SearchRequest request = groupsByRev().offset(2_900).limit(3).build();

    SearchResponse page = shelf.search(slice, request);
    assertThat(page.hits()).map(Hit::id).containsExactly("4600", "4602", "4604");
    assertThat(inSteps(request)).isEqualTo(page);
  }

  @Test
  @KnownBug(id = "FIND-19", fails = "sort values")
  void aGroupedPageWithNineMegabytesOfSortValuesIsAnswered() {
    SearchRequest request = byFourKeys().groupBy("brand").offset(550).limit(1).build();

    assertThat(inSteps(request).hits()).map(Hit::id).containsExactly("550");
  }

  @Test
  @KnownBug(id = "FIND-19", fails = "sort values")
  void aPartIsNotRefusedForValuesThatAreOnNoPage() {
    seal(ROWS, 2 * ROWS, n -> LONG + "%04d".formatted(n));
    seal(2 * ROWS, 2 * ROWS + 750, n -> "a" + n);
    SearchRequest request = byFourKeys().groupBy("brand").offset(749).limit(1).build();

    assertThat(inSteps(request).hits()).map(Hit::id).containsExactly("3149");
  }

  private static SearchRequest.Builder groupsByRev() {
    return SearchRequest.builder()
        .groupBy("brand")
        .sort(List.of(Sort.asc("rev")))
        .select(List.of("rev"));
  }

  private SearchResponse inSteps(SearchRequest request) {
    var steps = new SearchSteps(Query.compile(shelf.spec(), request), request, 0);
    SearchResponse answer = null;
    while (answer == null) {
      ShardSet shard = ShardSet.of(steps.missing().first());
      answer = steps.add(List.of(slice.search(steps.query(), shard, Shelf.noDeadline())), 1, 1);
    }
    return answer;
  }
}
