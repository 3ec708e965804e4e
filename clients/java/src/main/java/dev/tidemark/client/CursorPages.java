package dev.tidemark.client;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows a search's cursors. */
final class CursorPages extends Spliterators.AbstractSpliterator<SearchResponse> {
  private final Function<SearchRequest, SearchResponse> search;
  private @Nullable SearchRequest next;

  CursorPages(SearchRequest first, Function<SearchRequest, SearchResponse> search) {
    super(Long.MAX_VALUE, ORDERED | NONNULL);
    this.next = first;
    this.search = search;
  }

  @Override
  public boolean tryAdvance(Consumer<? super SearchResponse> action) {
    if (next == null) {
      return false;
    }
    SearchResponse page = search.apply(next);
    next = page.cursor() == null ? null : next.toBuilder().offset(0).cursor(page.cursor()).build();
    action.accept(page);
    return true;
  }
}
