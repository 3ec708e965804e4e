package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastPagesTest {
  private final LastPages pages = new LastPages();

  private static SearchRequest request(Filter filter) {
    return SearchRequest.builder().filter(List.of(filter)).build();
  }

  @Test
  void aPageIsFoundByItsRequestWithoutKeepingIt() {
    Filter filter = Filter.eq("brand", "Elm");
    var kept = new WeakReference<>(filter);
    pages.keep("shop", request(filter), new LastPages.Page(1, new byte[1], 0));
    filter = null;

    System.gc();

    assertThat(kept.get()).isNull();
    assertThat(pages.find("shop", request(Filter.eq("brand", "Elm")), 1)).isPresent();
    assertThat(pages.find("shop", request(Filter.eq("brand", "Ash")), 1)).isEmpty();
  }
}
