package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shopper expects of a search by both words and a vector. */
class HybridSearchTest extends ShelfTest {
  private static final VectorQuery TENTS = new VectorQuery("look", new float[] {1, 0, 0, 0}, 0);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void pagesShowWhatOneLongPageDoes() {
    seal(300, "tent", "camping", 0.48);
    seal(300, "shelter", "camping", 0.48);
    var walked = new ArrayList<Hit>();
    for (int offset = 0; offset < 624; offset += 24) {
      walked.addAll(search(tents().offset(offset).limit(24)).hits());
    }
    SearchResponse whole = search(tents().limit(624));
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
  void minSimilaritySaysWhichRowsAreNear() {
    seal(3, "tent", "camping", 0.2);
    seal(5, "shelter", "garden", 0.9);
    seal(200, "kettle", "kitchen", 0.1);
    assertThat(search(tents()).total()).isEqualTo(8);
    assertThat(search(tents().vector(TENTS.withNearest(2))).total()).isEqualTo(8);
    assertThat(search(tents().vector(TENTS.withMinSimilarity(0.05))).total()).isEqualTo(208);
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

  @Test
  void eachGroupIsShownByItsFirstHit() {
    for (int brand = 0; brand < 30; brand++) {
      seal(6, "tent b" + brand + " ", "b" + brand, 0.5);
    }
    var seen = new HashSet<String>();
    List<String> firsts =
        search(tents().limit(180)).hits().stream()
            .filter(hit -> seen.add(hit.row().tree().get("brand").asString()))
            .map(Hit::id)
            .toList();
    var walked = new ArrayList<Hit>();
    for (int offset = 0; offset < 30; offset += 5) {
      walked.addAll(search(tents().groupBy("brand").offset(offset).limit(5)).hits());
    }
    assertThat(walked).map(Hit::id).hasSize(30).isEqualTo(firsts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \t"})
  void aBlankQueryLeavesTheRankingToTheVector(String blank) {
    seal(300, "tent", "north", 0.5);
    seal(300, "shelter", "south", 0.5);
    Sort score = Sort.desc(Sort.SCORE);
    Sort brand = Sort.asc("brand");
    for (List<Sort> sort : List.of(List.of(score), List.of(score, brand), List.of(brand, score))) {
      for (List<String> without : List.of(List.<String>of(), List.of("steel steel"))) {
        SearchRequest.Builder request = tents().query(blank).sort(sort).without(without);
        List<Hit> hits = search(request).hits();
        request.query(null).vector(TENTS.withMinSimilarity(-1.0));
        assertThat(hits).as("%s", sort).hasSize(10).isEqualTo(search(request).hits());
      }
    }
  }

  @Test
  void aRowThatIsExactlyAtTheBoundMatches() {
    var parser = new RowParser(shelf.spec());
    var looks = new float[200][4];
    var rows = new ArrayList<Row>();
    for (float[] look : looks) {
      IntStream.range(0, 4).forEach(i -> look[i] = (float) random.nextGaussian());
      rows.add(parser.row("p" + rows.size(), Map.of("look", look)));
    }
    shelf.seal(rows);
    for (int n = 0; n < looks.length; n++) {
      VectorQuery own = new VectorQuery("look", looks[n], 0).withMinSimilarity(1.0);
      assertThat(search(SearchRequest.builder().vector(own)).hits())
          .extracting(Hit::id, hit -> (double) hit.score())
          .containsExactly(tuple("p" + n, 1.0));
    }
  }

  /** As a float, minus one tenth is a little below itself. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void aCosineOfWholeTenthsIsNotRoundedDownFurther(int tenths) {
    seal(100, "tent", "south", 0.9);
    seal(5, "kettle", "north", tenths / 10.0 - 0.08);
    shelf.seal(rows("{'id': 'a', 'brand': 'north', 'look': [%d, 7, 7, 1]}".formatted(tenths)));
    assertThat(search(tents().filter(List.of(Filter.eq("brand", "north")))).total()).isOne();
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
