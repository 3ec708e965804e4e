package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text index of format 2 gives every row the score that today's gives it. */
class OlderTextIndexTest extends ShelfTest {
  private static final List<String> WORDS =
      List.of("oak", "oak", "oak", "tables", "table", "the", "KX-T450", "4 x 32gb", "Café", "elm");

  /** In the longest, neighbouring frequencies have one weight. */
  private static final List<Integer> LENGTHS = List.of(1, 2, 5, 10, 50, 100, 300, 4_000);

  @ParameterizedTest
  @ValueSource(strings = {"standard", "english", "folded@2"})
  void scoresAreTheSameUnderOneSummaryAndUnderItsOwn(String analyzer) throws IOException {
    shelf.want("title", IndexSettings.Text.named(analyzer));
    var random = new SplittableRandom(1);
    shelf.seal(rows(IntStream.range(0, 16).mapToObj(n -> line(n, random)).toArray(String[]::new)));
    shelf.seal(rows("{'id':'r0','_delete':true}", "{'id':'bare'}", line(99, random)));
    shelf.summarize();
    List<String> today = answers();

    shelf.pieces.replaceAll(shelf::withTitlesInFormat2);
    assertThat(answers()).hasSizeGreaterThan(60).isEqualTo(today);
    shelf.summarize();
    assertThat(answers()).isEqualTo(today);
  }

  private static String line(int n, SplittableRandom random) {
    String text =
        Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
            .limit(LENGTHS.get(n % LENGTHS.size()))
            .collect(Collectors.joining(" "));
    return "{'id':'r%d','title':%s}"
        .formatted(n, n % 3 == 0 ? "['" + text + "','oak']" : "'" + text + "'");
  }

  private List<String> answers() {
    return Stream.of("oak", "table elm", "tab", "kxt450", "tabels", "cafe", "4x")
        .flatMap(
            words ->
                Stream.of(
                    SearchRequest.builder().query(words), SearchRequest.builder().text(words)))
        .flatMap(search -> shelf.search(shelf.slice(), search.limit(100).build()).hits().stream())
        .map(hit -> hit.id() + " " + hit.score())
        .toList();
  }
}
