package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whether a row matches never depends on rows that the filters exclude, and a facet's count is what
 * choosing its value gives.
 */
class TiersTest extends ShelfTest {
  /** The first are the commonest. Many are another's typo, form, start or half. */
  private static final List<String> WORDS =
      List.of(
          ("grey rug table gray rugs wool woll cable tabel oak doormat door mat the with linen liner"
                  + " blanket chocolate chokolade kx450 kx451 蓝牙耳机 蓝牙运动耳机 耳机 zzzz")
              .split(" ", -1));

  private SplittableRandom random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @BeforeEach
  void useTheDefaultAnalyzer() {
    shelf.want("title", new IndexSettings.Text("folded", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underAnyFilters(int seed) throws IOException {
    random = new SplittableRandom(seed);
    var all = new ArrayList<Row>();
    for (int size : new int[] {300, 90, 10}) {
      int first = all.size();
      IntStream.range(first, first + size).forEach(n -> all.add(row("r" + n)));
      shelf.seal(all.subList(first, all.size()));
    }
    shelf.summarize();
    Slice whole = shelf.slice();
    var seen = EnumSet.noneOf(Matched.class);
    for (int page = 0; page < 12; page++) {
      SearchRequest filters = filters();
      Slice passing =
          shelf.sliceOfOnly(all.stream().filter(row -> Model.passesFilters(row, filters)).toList());
      for (int n = 0; n < 15; n++) {
        SearchRequest request = searchUnder(filters);
        SearchResponse answer = shelf.search(whole, request);
        SearchResponse alone = shelf.search(passing, request);
        assertThat(idsOf(answer)).as("%s", request).hasSameElementsAs(idsOf(alone));
        assertThat(answer.facets()).as("%s", request).isEqualTo(alone.facets());
        assertThat(answer.matched()).as("%s", request).isEqualTo(alone.matched());
        checkEachValue(whole, request, answer);
        seen.add(answer.matched());
      }
    }
    assertThat(seen).containsExactly(Matched.values());
  }

  /** Rows that a short page has no room for are counted without being scored. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aShortPageIsPartOfTheWholeAnswer(int seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int size : new int[] {20, 1_500, 10}) {
      shelf.seal(IntStream.range(0, size).mapToObj(n -> row("r" + size + "-" + n)).toList());
    }
    shelf.summarize();
    Slice slice = shelf.slice();
    List<List<Sort>> sorts =
        List.of(List.of(), List.of(Sort.asc("rev")), List.of(Sort.desc("_score"), Sort.asc("rev")));
    for (int n = 0; n < 60; n++) {
      SearchRequest whole =
          searchUnder(filters()).toBuilder().vector(null).sort(sorts.get(n % 3)).build();
      SearchResponse all = shelf.search(slice, whole);
      // Most pages are near the last hit that has no typo.
      long spelt = all.hits().stream().filter(hit -> hit.score() >= 2).count();
      int offset = random.nextInt(3) == 0 ? 0 : Math.clamp(spelt - random.nextInt(8), 0, 990);
      SearchRequest request = whole.toBuilder().offset(offset).limit(5).build();
      SearchResponse page = shelf.search(slice, request);
      assertThat(page.hits())
          .as("%s", request)
          .isEqualTo(all.hits().stream().skip(offset).limit(5).toList());
      assertThat(page.total()).as("%s", request).isEqualTo(all.total());
      assertThat(page.facets()).as("%s", request).isEqualTo(all.facets());
      assertThat(page.matched()).as("%s", request).isEqualTo(all.matched());
    }
  }

  @Test
  void underASortCloserMatchesComeFirstOnEveryPage() {
    shelf.seal(
        rows(
            "{'id':'table','title':'oak table','price':1}",
            "{'id':'skirt','title':'linen skirt','price':2}",
            "{'id':'short','title':'linen short'}",
            "{'id':'shirts','title':'linen shirts','price':3}",
            "{'id':'shirt','title':'linen shirt','price':4}",
            "{'id':'unpriced','title':'linen shirt'}",
            "{'id':'seat','title':'pet seat for a car','price':1}",
            "{'id':'carpet','title':'carpet','price':9}",
            "{'id':'cable','title':'usb cable','price':5}"));
    for (String query : List.of("shirt", "shirt zzzz")) {
      SearchRequest.Builder request = byPrice(query);
      var walked = new ArrayList<String>();
      for (String cursor = null; cursor != null || walked.isEmpty(); ) {
        SearchResponse page = shelf.search(shelf.slice(), request.cursor(cursor).limit(1).build());
        walked.addAll(idsOf(page));
        cursor = page.cursor();
      }
      assertThat(walked).containsExactly("shirts", "shirt", "unpriced", "skirt", "short");
    }
    for (String query : List.of("cable", "cable zzzz")) {
      assertThat(ids(byPrice(query))).containsExactly("cable");
    }
    assertThat(ids(byPrice("carpet"))).containsExactly("carpet", "seat");
    assertThat(ids(byPrice("cable").filter(List.of(Filter.lt("price", 5)))))
        .containsExactly("table");
  }

  @Test
  void aModelNumberOrFourWordsAreEnough() {
    shelf.seal(
        rows(
            "{'id':'all','title':'Smeg FAB28LO1 orange fridge with a freezer'}",
            "{'id':'model','title':'FAB28LO1'}",
            "{'id':'other','title':'Smeg FAB28QO1 orange fridge'}",
            "{'id':'stop','title':'Smeg kettle with a lid, orange'}"));
    assertThat(ids(byPrice("smeg fab28lo1 orange"))).containsExactly("all", "model");
    assertThat(ids(byPrice("orange smeg fridge with a freezer"))).containsExactly("all");
    assertThat(ids(byPrice("orange smeg fridge fab28qo1 lid"))).containsExactly("other");
    assertThat(ids(byPrice("big orange smeg fridge freezer"))).containsExactly("all");
    assertThat(ids(byPrice("orange smeg fridge with a lid"))).containsExactly("all", "stop");
  }

  private static SearchRequest.Builder byPrice(String query) {
    return SearchRequest.builder().query(query).sort(List.of(Sort.asc("price")));
  }

  private void checkEachValue(Slice whole, SearchRequest request, SearchResponse answer) {
    for (Map.Entry<String, List<FacetCount>> facet : answer.facets().entrySet()) {
      for (FacetCount shown : facet.getValue()) {
        var chosen = new ArrayList<>(request.filter());
        chosen.add(Filter.eq(facet.getKey(), shown.value()));
        assertThat(shelf.search(whole, request.toBuilder().filter(chosen).limit(0).build()).total())
            .as("%s of %s", shown, request)
            .isEqualTo(shown.count());
      }
    }
  }

  private SearchRequest filters() {
    var filters = SearchRequest.builder();
    return (switch (random.nextInt(5)) {
          case 0 -> filters;
          case 1 -> filters.filter(List.of(Filter.eq("rev", (long) random.nextInt(6))));
          case 2 -> filters.without(List.of("grey", "table"));
          default -> filters.filter(List.of(Filter.eq("brand", brand())));
        })
        .build();
  }

  private SearchRequest searchUnder(SearchRequest filters) {
    String query =
        Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
            .limit(1 + random.nextInt(random.nextBoolean() ? 2 : 7))
            .collect(joining(" "));
    SearchRequest.Builder request =
        filters.toBuilder().query(query).facets(List.of("brand", "rev")).limit(1_000);
    if (random.nextInt(3) == 0) {
      Double least = random.nextBoolean() ? null : random.nextDouble(0.7, 1);
      request.vector(new VectorQuery("look", vector(), 0, least, random.nextInt(6)));
    }
    return request.build();
  }

  private Row row(String id) {
    String title =
        Stream.generate(() -> WORDS.get(uneven(WORDS.size() - 1)))
            .limit(1 + random.nextInt(6))
            .collect(joining(" "));
    long rev = random.nextInt(6);
    return new RowParser(shelf.spec())
        .row(id, Map.of("title", title, "brand", brand(), "rev", rev, "look", vector()));
  }

  private String brand() {
    return "b" + uneven(12);
  }

  private int uneven(int count) {
    return (int) (count * Math.pow(random.nextDouble(), 2));
  }

  private float[] vector() {
    var vector = new float[4];
    IntStream.range(0, 4).forEach(i -> vector[i] = (float) random.nextGaussian());
    return vector;
  }

  private List<String> ids(SearchRequest.Builder request) {
    return idsOf(shelf.search(shelf.slice(), request.build()));
  }

  private static List<String> idsOf(SearchResponse answer) {
    return answer.hits().stream().map(Hit::id).toList();
  }
}
