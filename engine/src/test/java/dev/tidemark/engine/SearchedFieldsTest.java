package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Boost;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the fields that a search looks in shape its scores. */
class SearchedFieldsTest extends ShelfTest {
  private static final List<String> TITLES =
      List.of("organic pears", "plain pears", "plain apples", "plain organics", "organ stool");

  /** A summary leaves out the keywords of a collection with vectors. */
  @BeforeEach
  void haveNoVectors() throws IOException {
    List<Field> fields =
        shelf.spec().fields().stream().filter(field -> field.type() != FieldType.VECTOR).toList();
    var rules = new BuildRules(CreateRequest.of(4, 1, fields).toSpec("shop"), 0, 1 << 26, 1 << 20);
    shelf.close();
    shelf = new Shelf(Engine.configured(), rules, folder);
  }

  /** The notes have more common words than a summary lists, too. */
  @ParameterizedTest
  @CsvSource({"brand, 1", "notes, 1500"})
  void whateverAnotherFieldHolds(String other, int words) throws IOException {
    load(400, n -> "'title':'%s'".formatted(TITLES.get(n % 17 % 5)));
    List<List<Hit>> before = searchTitles();

    load(
        400,
        n ->
            "'title':'%s','%s':'organic=false apples organza %s'"
                .formatted(TITLES.get(n % 17 % 5), other, manyWords(n % 3, words)));
    assertThat(searchTitles()).isEqualTo(before);
  }

  @Test
  void aWordThatEveryRowHasKeepsItsBoosts() throws IOException {
    load(5_000, "'title':'organic pears','rev':%d"::formatted);
    SearchRequest request = SearchRequest.builder().query("organic").boost(Boost.of("rev")).build();
    assertThat(shelf.search(shelf.slice(), request).hits()).map(Hit::id).startsWith("r4999");
  }

  /** Every node of a collection holds its summary. */
  @Test
  void longUniqueKeywordsTakeNoRoomInTheSummary() throws IOException {
    load(2_000, n -> "'title':'pears','brand':'%s%d'".formatted("x".repeat(200), n));
    assertThat(shelf.summary.getFirst().content().charge()).isLessThan(20_000);
  }

  /**
   * The collection is like those of {@code bench prices}, whose nodes have little room to spare.
   */
  @Test
  void aSmallCollectionWithLongDescriptionsHasASmallSummary() throws IOException {
    var random = new Random(1);
    load(
        1_600,
        _ ->
            "'title':'%s','notes':'%s','brand':'%s'"
                .formatted(
                    unevenWords(random, 6, "t"),
                    unevenWords(random, 80, "note"),
                    unevenWords(random, 1, "b")));
    assertThat(shelf.summary.getFirst().content().objects().getFirst().length()).isLessThan(26_000);
  }

  @Test
  void aWordThatSeveralFieldsListCountsAsInTheSearchedOne() throws IOException {
    IntFunction<String> title = n -> n < 5 ? "organic" : n < 100 ? "apples" : "pears";
    load(400, n -> "'title':'%s'".formatted(title.apply(n)));
    List<List<Hit>> before = searchTitles();

    load(
        400,
        n ->
            "'title':'%s','notes':'%s','brand':'%s'"
                .formatted(title.apply(n), n < 50 ? "organic apples" : "pears", "organic"));
    assertThat(searchTitles()).isEqualTo(before);
  }

  /** Each of the titles' 2,000 other words is in 40 rows, and they are too many to be listed. */
  @Test
  void aWordThatIsNotListedIsNotTakenForTheRarest() throws IOException {
    load(
        400,
        n ->
            "'title':'%s %s'"
                .formatted(
                    n % 10 == 5 || n == 6 ? "pears pears pears" : "some other words",
                    IntStream.range(0, 200)
                        .mapToObj(word -> spelt("w", n % 10 * 200 + word))
                        .collect(Collectors.joining(" "))));
    // No row has both. Pears are about as rare, and a row has them three times.
    var request = SearchRequest.builder().query("pears " + spelt("w", 1) + " ").limit(400).build();
    assertThat(shelf.search(shelf.slice(), request).hits())
        .map(Hit::id)
        .containsSubsequence("r5", "r0");
  }

  private static String unevenWords(Random random, int count, String start) {
    return random
        .doubles(count)
        .mapToObj(share -> spelt(start, (int) Math.pow(10_000, share)))
        .collect(Collectors.joining(" "));
  }

  private static String spelt(String start, int number) {
    var word = new StringBuilder(start);
    Integer.toString(number).chars().forEach(digit -> word.append((char) ('a' + digit - '0')));
    return word.toString();
  }

  private static String manyWords(int set, int count) {
    return String.join(" ", IntStream.range(0, count).mapToObj(n -> "w" + set + "x" + n).toList());
  }

  private List<List<Hit>> searchTitles() {
    var inTitle =
        SearchRequest.builder().weights(Map.of("title", 1.0)).select(List.of()).limit(400);
    SearchRequest text = inTitle.build().toBuilder().text("organic pears").build();
    var requests = new ArrayList<>(List.of(text));
    for (String query : List.of("organic", "organic apples", "orga", "plain orgnic ")) {
      requests.add(inTitle.query(query).build());
    }
    return requests.stream().map(request -> shelf.search(shelf.slice(), request).hits()).toList();
  }

  private void load(int count, IntFunction<String> fields) throws IOException {
    shelf.seal(
        rows(
            IntStream.range(0, count)
                .mapToObj(n -> "{'id':'r%d',%s}".formatted(n, fields.apply(n)))
                .toArray(String[]::new)));
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    shelf.summarize();
  }
}
