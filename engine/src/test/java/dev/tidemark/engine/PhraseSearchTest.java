package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How analyzers read {@code phrases} and {@code without}. The models know only plain words. */
class PhraseSearchTest extends ShelfTest {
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

  private long total(SearchRequest.Builder search) {
    return shelf.search(shelf.slice(), search.build()).total();
  }
}
