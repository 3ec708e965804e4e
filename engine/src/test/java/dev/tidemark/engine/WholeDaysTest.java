package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.build.SealRows;
import dev.tidemark.model.Segment;
import java.lang.management.ManagementFactory;
import java.time.LocalDate;
import java.util.Collections;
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
          'field':'added','in':['2024-02-29T00:00','2024-02-29','2024-02-29'] | bc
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
    assertThat(passing(Filter.in("added", days(Limits.MAX_IN_VALUES)))).isEqualTo("bcd");
  }

  @Test
  void aConditionIsSavedAsItWasWritten() {
    String line =
        Json.MAPPER.writeValueAsString(
            List.of(Filter.in("added", days(365)), Filter.lt("rev", 0.5)));
    line = "{\"id\":\"a\",\"_delete\":true,\"_if\":" + line + "}";
    byte[] saved = rows(line).getFirst().line();
    assertThat(saved.length).isEqualTo(line.length());
    assertThat(saved).asString(UTF_8).isEqualTo(line);
  }

  @Test
  void aSearchTakesNoMoreHeapForDaysThanForInstants() {
    List<String> days = days(Limits.MAX_IN_VALUES);
    long instants = allocatedFor(days.stream().map(day -> day + "T00:00").toList());
    assertThat(allocatedFor(days)).isLessThan(2 * instants);
  }

  private long allocatedFor(List<String> values) {
    List<Filter> filters = Collections.nCopies(Limits.MAX_FILTERS, Filter.in("added", values));
    Query query = Query.compile(shelf.spec(), SearchRequest.builder().filter(filters).build());
    Slice slice = shelf.slice();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    slice.search(query, query.shards(), Shelf.noDeadline());
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void theDeepestConditionOfDaysIsServed() {
    shelf.seal(rows(deleteOfB(nested(Limits.MAX_FILTER_DEPTH, Filter.in("added", days(90))))));
    assertThat(passing(Filter.exists("added", true))).isEqualTo("acd");
  }

  @Test
  void aConditionHasTheLimitsOfASearchsFilters() {
    Filter one = Filter.eq("rev", 1);
    assertThatThrownBy(() -> rows(deleteOfB(nested(Limits.MAX_FILTER_DEPTH + 1, one))))
        .hasMessageContaining("deeper than the limit");
    assertThatThrownBy(
            () -> rows(deleteOfB(Filter.anyOf(Collections.nCopies(Limits.MAX_FILTERS, one)))))
        .hasMessageContaining("65 filters in all");
  }

  /** 0.4.0 nested a list of days two levels deeper as it saved it, and could not read that. */
  @Test
  void aSavedConditionIsReadWhateverItsDepth() {
    Filter day = Filter.between("added", "2024-02-29T00:00:00Z", "2024-02-29T23:59:59.999999Z");
    saveAsAnEarlierRelease("b", nested(Limits.MAX_FILTER_DEPTH + 3, day));
    assertThat(passing(Filter.exists("added", true))).isEqualTo("acd");
  }

  private static List<String> days(int count) {
    return Stream.iterate(LocalDate.of(2024, 2, 29), day -> day.plusDays(1))
        .limit(count)
        .map(Object::toString)
        .toList();
  }

  private static Filter nested(int depth, Filter inner) {
    return depth == 0 ? inner : Filter.allOf(List.of(nested(depth - 1, inner)));
  }

  private static String deleteOfB(Filter condition) {
    return new String(deleteOf("b", condition).line(), UTF_8);
  }

  private static Row deleteOf(String id, Filter condition) {
    return Row.deleteOf(id).with(new Edit(false, List.of(), Edit.NO_REVISION, List.of(condition)));
  }

  private void saveAsAnEarlierRelease(String id, Filter condition) {
    SealedRow row = SealRows.of(List.of(deleteOf(id, condition)), shelf.rules).getFirst();
    SealedRow old = EarlierSteps.unmeasured(row);
    shelf.add(
        shelf.upload(List.of(shelf.builder().build(List.of(old), true))), Segment.Origin.SEAL);
  }

  @Test
  void aConditionThatWasStoredWithABareDayStillMeansMidnight() {
    saveAsAnEarlierRelease("b", Filter.between("added", null, "2024-02-29"));
    saveAsAnEarlierRelease("c", Filter.between("added", null, "2024-02-29"));
    assertThat(passing(Filter.exists("added", true))).isEqualTo("acd");
  }

  private String passing(Filter filter) {
    SearchRequest request = SearchRequest.builder().filter(List.of(filter)).build();
    return String.join(
        "", shelf.search(shelf.slice(), request).hits().stream().map(Hit::id).toList());
  }
}
