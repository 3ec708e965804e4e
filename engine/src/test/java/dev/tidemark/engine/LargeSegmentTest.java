package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only happens in a segment with many rows: wider numbers, and a graph. */
class LargeSegmentTest extends ShelfTest {
  private final Model model = new Model();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rowNumbersPastSixteenBitsFromManyThreads() {
    shelf.rules = Samples.rules(1);
    seal(
        66_000, n -> Map.of("title", "oak n" + n % 1000, "rev", (long) -n, "in_stock", n % 2 == 0));
    assertThat(shelf.pieces).hasSize(1);
    Slice slice = shelf.slice();
    Stream.of(
            SearchRequest.builder().text("n999 oak").limit(100),
            SearchRequest.builder().sort(List.of(Sort.asc("rev"))).facets(List.of("rev")),
            SearchRequest.builder().sort(List.of(Sort.desc("in_stock"), Sort.asc("rev"))),
            SearchRequest.builder().filter(List.of(Filter.lt("rev", -65_990L))))
        .map(SearchRequest.Builder::build)
        .parallel()
        .forEach(
            request -> {
              Model.Answer expected = model.search(request);
              SearchResponse answer = shelf.search(slice, request);
              assertThat(answer.total()).isEqualTo(expected.all().size());
              assertThat(answer.hits())
                  .isNotEmpty()
                  .isEqualTo(expected.all().stream().limit(request.limit()).toList());
              assertThat(answer.facets()).isEqualTo(expected.facets());
            });
  }

  @Test
  void pagesThroughMoreTiedScoresThanAShortlistHolds() {
    shelf.rules = Samples.rules(8);
    seal(9_000, n -> Map.of("title", n % 9 == 0 ? "oak desk" : "oak desk lamp"));
    seal(300, n -> Map.of("title", n % 2 == 0 ? "oak desk" : "desk"));
    Slice slice = shelf.slice();
    for (String text : List.of("oak", "desk oak")) {
      SearchRequest.Builder request = SearchRequest.builder().text(text).limit(1_000);
      List<Hit> expected = model.search(request.build()).all();
      var found = new ArrayList<Hit>();
      for (String cursor = ""; cursor != null; request.cursor(cursor)) {
        SearchResponse page = shelf.search(slice, request.build());
        found.addAll(page.hits());
        cursor = page.cursor();
      }
      assertThat(found).hasSize(8_850).isEqualTo(expected);
    }
  }

  @Test
  void batchesInIdOrderHideOnlyWhereTheyMeet() {
    shelf.rules = Samples.rules(1);
    var parser = new RowParser(shelf.spec());
    var newest = new HashMap<Integer, Long>();
    Slice slice = null;
    long batch = 0;
    // Apart, sharing one id at either end, inside another, and around all.
    for (int[] ids :
        new int[][] {{100, 199}, {300, 399}, {199, 300}, {500, 599}, {520, 560}, {100, 699}}) {
      long rev = ++batch;
      IntStream.rangeClosed(ids[0], ids[1]).forEach(id -> newest.put(id, rev));
      shelf.seal(
          IntStream.rangeClosed(ids[0], ids[1])
              .mapToObj(id -> parser.row("r" + id, Map.of("rev", rev)))
              .toList());
      slice = shelf.slice(shelf.spec().allShards(), slice);
      for (Slice each : List.of(slice, shelf.slice())) {
        assertThat(shelf.search(each, SearchRequest.builder().build()).total())
            .isEqualTo(newest.size());
      }
    }
  }

  /** Several threads build the larger one. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 24_000})
  void theGraphFindsNearlyAllNeighboursAndOnlyLiveOnesThatPassTheFilter(int rows)
      throws IOException {
    shelf.rules = Samples.rules(1);
    seal(rows, n -> n % 10 == 0 ? Map.of() : Map.of("look", vector(), "rev", (long) n));
    long withoutGraph = shelf.pieces.getFirst().content().charge();
    shelf.swap(0, "look");
    assertThat(shelf.pieces.getFirst().content().charge()).isGreaterThan(withoutGraph);
    seal(500, n -> Map.of("rev", (long) n));
    Slice slice = shelf.slice();
    int found = 0;
    for (int i = 0; i < 20; i++) {
      SearchRequest request =
          SearchRequest.builder()
              .vector(new VectorQuery("look", vector(), 10))
              .filter(List.of(Filter.lt("rev", rows - 200L * i)))
              .build();
      List<Hit> all = model.search(request).all();
      SearchResponse answer = shelf.search(slice, request);
      assertThat(answer.total()).isEqualTo(all.size());
      assertThat(answer.hits()).hasSize(10).isSubsetOf(all);
      found += (int) answer.hits().stream().filter(all.subList(0, 10)::contains).count();
    }
    assertThat(found).isGreaterThanOrEqualTo(190);
  }

  @Test
  void pagesOfAGraphsHitsShowWhatOneLongPageDoes() throws IOException {
    shelf.rules = Samples.rules(1);
    seal(16_000, _ -> Map.of("look", vector()));
    shelf.want("look", new IndexSettings.Vector(2, 4)); // So poor that its walks miss rows.
    shelf.swap(0, "look");
    Slice slice = shelf.slice();
    for (int i = 0; i < 20; i++) {
      var request = SearchRequest.builder().vector(new VectorQuery("look", vector(), 16));
      var walked = new ArrayList<Hit>();
      for (int offset = 0; offset < 63; offset += 7) {
        walked.addAll(shelf.search(slice, request.offset(offset).limit(7).build()).hits());
      }
      assertThat(walked)
          .hasSize(63)
          .isSortedAccordingTo(Comparator.comparingDouble(Hit::score).reversed())
          .doesNotHaveDuplicates()
          .isEqualTo(shelf.search(slice, request.offset(0).limit(63).build()).hits());
    }
  }

  private void seal(int count, Function<Integer, Map<String, Object>> values) {
    var parser = new RowParser(shelf.spec());
    List<Row> rows =
        IntStream.range(0, count).mapToObj(n -> parser.row("r" + n, values.apply(n))).toList();
    model.apply(rows);
    shelf.seal(rows);
  }

  private float[] vector() {
    var vector = new float[4];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) random.nextGaussian();
    }
    return vector;
  }
}
