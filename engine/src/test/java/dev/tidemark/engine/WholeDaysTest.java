package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bound that is coarser or finer than its field, in a search and in a write's condition. */
class WholeDaysTest extends ShelfTest {
  @BeforeEach
  void saveRows() {
    shelf.seal(
        rows(
            "{'id':'a','rev':1,'added':'2024-02-28T23:59:59.999999'}",
            "{'id':'b','rev':2,'added':'2024-02-29'}",
            "{'id':'c','rev':3,'added':'2024-02-29T23:59:59.999999'}",
            "{'id':'d','rev':4,'added':'2024-03-01T00:00'}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'field':'added','eq':'2024-02-29'                                 | bc
          'field':'added','lte':'2024-02-29'                                | abc
          'field':'added','gt':'2024-02-29'                                 | d
          'field':'added','lt':'2024-02-29'                                 | a
          'field':'added','lte':'2024-02-29T00:00'                          | ab
          'field':'added','eq':'2024-02-29','gte':'2024-02-29T12:00'        | c
          'field':'added','in':['2024-02-28','2024-02-29T00:00']            | ab
          'field':'added','in':['2024-02-28','2024-03-01'],'gt':'2024-02-28' | d
          'not':{'field':'added','eq':'2024-02-29'}                         | ad
          'field':'rev','gt':1.5,'lte':3.5                                  | bc
          'field':'rev','gte':1.5,'lt':3.5                                  | bc
          'field':'rev','in':[1.5,4]                                        | d
          'not':{'field':'rev','eq':1.5}                                    | abcd
          """)
  void aSearchAndAConditionPassTheSameRows(String filter, String ids) {
    byte[] json = ("{" + filter + "}").replace('\'', '"').getBytes(UTF_8);
    assertThat(passing(Json.read(json, Filter.class))).isEqualTo(ids);
    shelf.seal(
        rows(
            Stream.of("a", "b", "c", "d")
                .map(
                    id ->
                        "{'id':'%s','brand':'x','_patch':true,'_if':[{%s}]}".formatted(id, filter))
                .toArray(String[]::new)));
    assertThat(passing(Filter.eq("brand", "x"))).isEqualTo(ids);
  }

  @Test
  void aListMayHoldAsManyDaysAsOtherValues() {
    List<String> days =
        LocalDate.of(2024, 2, 29)
            .datesUntil(LocalDate.of(2026, 11, 1))
            .map(Object::toString)
            .toList();
    assertThat(passing(Filter.in("added", days))).isEqualTo("bcd");
  }

  @Test
  void aConditionThatWasStoredWithABareDayStillMeansMidnight() {
    var parser = new RowParser(shelf.spec());
    String line = "{'id':'ID','_delete':true,'_if':[{'field':'added','lte':'2024-02-29'}]}";
    shelf.seal(
        Stream.of("b", "c")
            .map(id -> parser.storedLine(line.replace("ID", id).replace('\'', '"').getBytes(UTF_8)))
            .toList());
    assertThat(passing(Filter.exists("added", true))).isEqualTo("acd");
  }

  private String passing(Filter filter) {
    SearchRequest request = SearchRequest.builder().filter(List.of(filter)).build();
    return String.join(
        "", shelf.search(shelf.slice(), request).hits().stream().map(Hit::id).toList());
  }
}
