package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.SearchRequest;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HighlightHeapTest extends ShelfTest {
  @Test
  void whatItRemembersOfManyDifferentTermsIsChargedAndBounded() {
    String numbers = IntStream.range(0, 50_000).mapToObj(Integer::toString).collect(joining(" "));
    shelf.seal(rows("{'id':'a','title':'%s oak'}".formatted(numbers)));
    Slice slice = shelf.slice();
    SearchRequest request =
        SearchRequest.builder().query("oak").select(List.of()).highlight(List.of("title")).build();
    Query query = Query.compile(shelf.spec(), request);
    LongFunction<Partial> within =
        bytes ->
            slice.search(
                query, query.shards(), Shelf::noDeadline, new HeapAllowance(bytes), IdleCores.NONE);

    assertThatThrownBy(() -> within.apply(2L * numbers.length()))
        .isInstanceOf(HeapAllowance.Exceeded.class);
    assertThat(within.apply(2 << 20).levels().getFirst().hits().getFirst().hit().highlight())
        .asString()
        .contains("49999 <mark>oak</mark>");
  }
}
