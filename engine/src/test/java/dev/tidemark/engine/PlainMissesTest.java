package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that an analyzer could easily miss. */
class PlainMissesTest extends ShelfTest {
  @Test
  void aModelsNameFindsATitleThatReadsAsASize() {
    shelf.want("title", new IndexSettings.Text("folded", 2));
    shelf.seal(rows("{'id':'a','title':'redmi 4 x 32gb'}"));
    assertThat(find("Redmi 4X")).as("the model that is spelt apart").containsExactly("a");
  }

  @Test
  void aStopWordIsNotRequiredOfAnEnglishFieldBesideOthers() {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(rows("{'id':'a','title':'Lamp'}"));
    assertThat(ids(weighted("the lamp"))).as("the English title").containsExactly("a");
  }

  @Test
  void anUnfinishedWordFindsItsStem() {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(rows("{'id':'a','title':'running'}"));
    assertThat(ids(SearchRequest.builder().query("runni")))
        .as("the word that is longer than its stem")
        .containsExactly("a");
  }

  @Test
  void weightsDoNotChangeWhatTextMatches() {
    shelf.want("title", new IndexSettings.Text("whitespace"));
    shelf.want("notes", new IndexSettings.Text("whitespace"));
    shelf.seal(rows("{'id':'a','title':'salt & pepper'}", "{'id':'b','title':'salt pepper'}"));
    assertThat(ids(weighted("salt & pepper")))
        .as("the matches with weights")
        .isEqualTo(find("salt & pepper"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Redmi 4X", "4x redmi ", "redmi 4 x", "redmi4x", "Redmi 4X 32 GB"})
  void howeverTheModelIsTyped(String typed) {
    shelf.want("title", new IndexSettings.Text("english_folded", 2));
    shelf.seal(rows("{'id':'a','title':'redmi 4 x 32gb'}", "{'id':'b','title':'redmi 5 x 32gb'}"));
    assertThat(find(typed)).containsExactly("a");
    assertThat(ids(weighted(typed))).containsExactly("a");
    assertThat(withAllWords(typed)).containsExactly("a");
  }

  @Test
  void aQueryPassesOverAStopWordJustWhereTextDoes() {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(
        rows(
            "{'id':'english','title':'Lamp','notes':'lamb'}",
            "{'id':'kept','notes':'the lamp'}",
            "{'id':'lacking','notes':'a lamp'}",
            "{'id':'both','title':'Lamp','notes':'a lamp'}"));
    assertThat(withAllWords("the lamp"))
        .isEqualTo(find("the lamp"))
        .containsExactly("english", "kept");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "running",
        "batteries",
        "bicycle",
        "organization",
        "fork",
        "theatre",
        "happiness",
        "adjustable",
        "electrical",
        "conditioner",
        "stopped",
        "decorative",
        "Measurements"
      })
  void everyStartOfAnEnglishWordFindsIt(String word) {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(rows("{'id':'a','title':'%s'}".formatted(word), "{'id':'b','title':'runway'}"));
    for (int typed = 1; typed <= word.length(); typed++) {
      assertThat(withAllWords(word.substring(0, typed))).as(word.substring(0, typed)).contains("a");
    }
    assertThat(withAllWords(word)).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "whitespace, whitespace",
    "standard, standard",
    "english, standard",
    "english, folded@2",
    "whitespace, german@2",
    "folded, folded@2"
  })
  void norForAnyWordsOrAnalyzers(String title, String notes) {
    shelf.want("title", IndexSettings.Text.named(title));
    shelf.want("notes", IndexSettings.Text.named(notes));
    var random = new SplittableRandom(1);
    List<String> words =
        List.of("& the C++ C 手 机 手机 e-mail mail 4 x 4x 32gb ½ a_b a ☕ Lamps lamp".split(" ", -1));
    IntFunction<String> text =
        most ->
            random
                .ints(1 + random.nextInt(most), 0, words.size())
                .mapToObj(words::get)
                .collect(Collectors.joining(" "));
    for (int n = 0; n < 3; n++) {
      shelf.seal(
          rows(
              IntStream.range(100 * n, 100 * n + 150)
                  .mapToObj(
                      id ->
                          "{'id':'%d','title':'%s','notes':'%s'}"
                              .formatted(id, text.apply(5), text.apply(3)))
                  .toArray(String[]::new)));
    }
    for (int n = 0; n < 200; n++) {
      String typed = text.apply(3);
      assertThat(ids(weighted(typed).limit(500)))
          .as(typed)
          .isEqualTo(ids(SearchRequest.builder().text(typed).limit(500)));
    }
  }

  @Test
  void aWordThatItsAnalyzerCutsUpNeedsAllItsPieces() {
    shelf.seal(
        rows(
            "{'id':'phone','title':'智能手机壳'}",
            "{'id':'glove','title':'手套 机'}",
            "{'id':'watch','title':'手表'}"));
    for (String typed : List.of("手机", "手机壳", "智能 手机")) {
      assertThat(withAllWords(typed)).as(typed).isEqualTo(find(typed)).doesNotContain("watch");
    }
  }

  @Test
  void textFindsEachWordInAnyWeightedKeyword() {
    shelf.seal(
        rows(
            "{'id':'a','title':'lamp','brand':['Elm Ltd','Acme 4 x 32']}",
            "{'id':'b','title':'lamp','brand':'Elm'}",
            "{'id':'c','brand':'Acme 4x'}"));
    SearchRequest.Builder search =
        SearchRequest.builder().weights(Map.of("title", 1.0, "brand", 2.0));
    assertThat(ids(search.text("elm acme lamp"))).containsExactly("a");
    assertThat(ids(search.text("acme 4x"))).containsExactly("a", "c");
  }

  private List<String> withAllWords(String query) {
    return shelf.search(shelf.slice(), SearchRequest.builder().query(query).build()).hits().stream()
        .filter(hit -> hit.score() >= 2)
        .map(Hit::id)
        .sorted()
        .toList();
  }

  private static SearchRequest.Builder weighted(String text) {
    return SearchRequest.builder().text(text).weights(Map.of("title", 1.0, "notes", 1.0));
  }

  private List<String> ids(SearchRequest.Builder request) {
    return shelf.search(shelf.slice(), request.build()).hits().stream()
        .map(Hit::id)
        .sorted()
        .toList();
  }
}
