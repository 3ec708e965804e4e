package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a shopper expects of a search by both words and a vector. */
class HybridSearchTest extends ShelfTest {
  private static final VectorQuery TENTS = new VectorQuery("look", new float[] {1, 0, 0, 0}, 0);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void pagesShowWhatOneLongPageDoes() {
    seal(300, "tent", "camping", 0.5);
    seal(300, "shelter", "camping", 0.5);
    var walked = new ArrayList<Hit>();
    for (int offset = 0; offset < 360; offset += 24) {
      walked.addAll(search(tents().offset(offset).limit(24)).hits());
    }
    SearchResponse whole = search(tents().limit(360));
    assertThat(walked).hasSize((int) whole.total()).isEqualTo(whole.hits());
  }

  @Test
  void rowsThatAreNeitherNearNorWantedDoNotCount() {
    seal(70, "tent", "camping", 0.8);
    seal(5, "shelter", "garden", 0.9);
    seal(200, "kettle", "kitchen", 0.1);
    SearchResponse answer = search(tents().facets(List.of("brand")));
    assertThat(answer.total()).isEqualTo(75);
    assertThat(answer.facets().get("brand"))
        .containsExactly(new FacetCount("camping", 70), new FacetCount("garden", 5));
    assertThat(search(tents().sort(List.of(Sort.desc("brand"))).limit(5)).hits())
        .allMatch(hit -> hit.id().startsWith("shelter"));
  }

  @Test
  void minSimilarityKeepsOutTheNearestThatAreFar() {
    seal(3, "tent", "camping", 0.2);
    seal(5, "shelter", "garden", 0.9);
    seal(200, "kettle", "kitchen", 0.1);
    assertThat(search(tents()).total()).isEqualTo(50);
    assertThat(search(tents().vector(TENTS.withNearest(20))).total()).isEqualTo(20);
    SearchRequest.Builder close = tents().vector(TENTS.withMinSimilarity(0.5));
    assertThat(search(close).total()).isEqualTo(8);
    assertThat(search(close.query(null)).total()).isEqualTo(5);
    assertThatThrownBy(() -> TENTS.withMinSimilarity(80.0)).hasMessageContaining("from -1 to 1");
  }

  @Test
  void anotherBrandsNearerRowsDoNotEmptyASearch() {
    seal(15, "shelter", "north", 0.71);
    seal(100, "kettle", "north", 0.1);
    seal(100, "tent", "south", 0.9);
    assertThat(search(tents().filter(List.of(Filter.eq("brand", "north")))).total()).isEqualTo(15);
  }

  private static SearchRequest.Builder tents() {
    return SearchRequest.builder().query("tent").vector(TENTS);
  }

  private SearchResponse search(SearchRequest.Builder request) {
    return shelf.search(shelf.slice(), request.build());
  }

  /** Rows whose cosines with {@link #TENTS} are up to 0.05 over {@code least}. */
  private void seal(int count, String title, String brand, double least) {
    var parser = new RowParser(shelf.spec());
    shelf.seal(
        IntStream.range(0, count)
            .mapToObj(
                n -> {
                  double cosine = least + random.nextDouble(0.05);
                  float[] look = {(float) cosine, (float) Math.sqrt(1 - cosine * cosine), 0, 0};
                  String words = title + " steel".repeat(random.nextInt(9));
                  return parser.row(
                      title + n, Map.of("title", words, "brand", brand, "look", look));
                })
            .toList());
  }
}
