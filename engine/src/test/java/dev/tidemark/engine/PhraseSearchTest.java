package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.IndexSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How analyzers read {@code phrases} and {@code without}. The models know only plain words. */
class PhraseSearchTest extends ShelfTest {
  private static final List<String> WORDS =
      List.of("6 24 330 170 1.5 ml cm T rug Crème cans 男士 恤 夏季款 서울 특별시".split(" ", -1));
  private static final List<String> GAPS = List.of(" ", " ", " ", "", "", "-", "'", ", ", " * ");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      folded     | Solid OAK, table     | oak table           | true
      folded     | table of oak         | oak table           | false
      folded     | oak oak oak table    | oak oak table       | true
      folded     | oak table oak        | oak oak             | false
      folded     | oak tables           | oak table           | false
      folded     | Crème fraîche        | CREME FRAICHE       | true
      folded     | an 18 V drill        | 18V drill           | true
      folded     | an 18V drill         | an 18 v drill       | true
      folded     | 18 V cordless drill  | 18V drill           | false
      folded     | free e-mail account  | free email account  | true
      folded     | Men's running shoes  | mens running        | true
      folded     | rug 8" × 10" wool    | rug 8x10 wool       | true
      folded     | pipe ½ inch long     | pipe 1/2 inch       | true
      folded     | KXT450 phone         | 450                 | true
      folded     | 東京都の地図           | 東京都               | true
      folded     | 東京 京都             | 東京都               | false
      folded     | 緑茶                  | 茶                  | true
      folded     | Cola 6 x 330 ml cans | 330 ml              | true
      folded     | Cola 6 x 330 ml cans | 330ml cans          | true
      folded     | Cola 6 x 330 ml cans | 330 cans            | false
      folded     | Cola 6 x 330 ml cans | cola 330            | false
      folded     | Cola 6 x 330 ml cans | 330ml ml            | false
      folded     | Redmi 4 x 32GB       | Redmi 4X 32GB       | true
      folded     | an 18V drill         | 18 drill            | false
      folded     | 男士T恤夏季           | T恤                 | true
      folded     | 男士T字恤             | T恤                 | false
      folded     | 東京大学              | 東京 大学            | true
      folded     | 東京都                | 東京 京都            | false
      folded     | 서울 특별시           | 서울특별시           | true
      folded     | salt & pepper        | &                   | false
      spanish    | iluminaciones led    | iluminación LED     | true
      english    | state of the arts    | state of the art    | true
      english    | state art            | state of the art    | false
      english    | state of the art     | state art           | false
      english    | a vitamin C          | vitamin a           | false
      english    | To be or not to be   | not to be           | true
      whitespace | the C++ Primer       | C++ Primer          | true
      whitespace | the C Primer         | C++ Primer          | false
      """)
  void aRowHasAPhraseOrLacksIt(String analyzer, String title, String phrase, boolean has) {
    boolean revised = analyzer.equals("folded") || analyzer.equals("spanish");
    shelf.want("title", new IndexSettings.Text(analyzer, revised ? 2 : null));
    shelf.seal(List.of(new RowParser(shelf.spec()).row("a", Map.of("title", title))));
    assertThat(total(SearchRequest.builder().phrases(List.of(phrase)))).isEqualTo(has ? 1 : 0);
    assertThat(total(SearchRequest.builder().without(List.of(phrase)))).isEqualTo(has ? 0 : 1);
  }

  /** The two ways to look for words agree: {@code text} by the index, a phrase by the row. */
  @ParameterizedTest
  @CsvSource({"folded,", "folded,2", "french,2", "standard,", "english,", "whitespace,"})
  void aRunThatTextFindsIsFoundAsAPhrase(String analyzer, Integer revision) {
    shelf.want("title", new IndexSettings.Text(analyzer, revision));
    var random = new SplittableRandom(1);
    int found = 0;
    for (int row = 0; row < 150; row++) {
      var words = new ArrayList<>(WORDS); // Each once, so text can find a run only where it is.
      Collections.shuffle(words, random);
      var pieces = new ArrayList<String>();
      for (String word : words.subList(0, 7)) {
        pieces.addAll(List.of(word, GAPS.get(random.nextInt(GAPS.size()))));
      }
      String title = String.join("", pieces);
      shelf.seal(List.of(new RowParser(shelf.spec()).row("a", Map.of("title", title))));
      Slice slice = shelf.slice();
      for (int from = 0; from < pieces.size(); from += 2) {
        for (int to = from + 1; to < pieces.size(); to += 2) {
          String run = String.join("", pieces.subList(from, to));
          if (shelf.search(slice, SearchRequest.builder().text(run).build()).total() == 1) {
            found++;
            SearchRequest phrase = SearchRequest.builder().phrases(List.of(run)).build();
            assertThat(shelf.search(slice, phrase).total()).as("%s in %s", run, title).isOne();
          }
        }
      }
    }
    assertThat(found).isGreaterThan(1_000);
  }

  @Test
  void aLongPhraseInOneLongRowKeepsLookingAtItsDeadline() {
    String title = "oak " + "a 1 ".repeat(1_000);
    shelf.seal(List.of(new RowParser(shelf.spec()).row("a", Map.of("title", title))));
    var request = SearchRequest.builder().phrases(List.of("a 1 ".repeat(250) + "oak")).build();
    var afterTwoHundredLooks =
        new Deadline() {
          private int looks;

          @Override
          public long nanos() {
            return Shelf.noDeadline();
          }

          @Override
          public boolean hasPassed() {
            return ++looks > 200;
          }
        };
    assertThatThrownBy(
            () ->
                shelf
                    .slice()
                    .search(
                        Query.compile(shelf.spec(), request),
                        shelf.spec().allShards(),
                        afterTwoHundredLooks,
                        HeapAllowance.unlimited(),
                        IdleCores.NONE))
        .hasMessageContaining("past its deadline");
  }

  private long total(SearchRequest.Builder search) {
    return shelf.search(shelf.slice(), search.build()).total();
  }
}
