package dev.tidemark.engine.search;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Partial.Ranked;
import dev.tidemark.engine.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reaches a deep page by following the cursors of short ones. At the limits, the sort values of one
 * page with those that it skips take 180 MB on each node ({@code LongSortValuesTest}).
 */
final class ShortPages {
  /** So many of the longest positions are within what a part may hold. */
  private static final int HITS =
      Limits.MAX_PAGE_BYTES
          / (Limits.MAX_SORTS * (Limits.MAX_KEYWORD_BYTES + 2) + Limits.MAX_ID_BYTES);

  private final SearchRequest given;
  private final int end;
  private final List<Hit> hits = new ArrayList<>();
  private int passed;
  private long rowBytes;
  private @Nullable SearchResponse first;
  private @Nullable String cursor;

  ShortPages(SearchRequest given) {
    this.given = given;
    end = given.offset() + given.limit();
  }

  /** Whether a search has a cursor, and its sort values may be too large for one pass. */
  static boolean suit(Query query) {
    return query.request().groupBy() == null
        && query.request().vector() == null
        && query.wanted() > HITS
        && query.ordering().keys().stream().anyMatch(Ordering.Key::isKeyword);
  }

  SearchRequest first() {
    return next().build();
  }

  /** Takes the answer to the last request, and gives the next, or null if none is needed. */
  @Nullable SearchRequest add(SearchResponse page) {
    first = first == null ? page : first;
    cursor = page.cursor();
    for (Hit hit : page.hits()) {
      rowBytes += Ranked.bytesOf(hit);
      if (passed++ >= given.offset()) {
        hits.add(hit);
      }
    }
    Merge.checkRowBytes(rowBytes);
    return cursor == null || passed == end
        ? null
        : next().cursor(cursor).facets(null).stats(null).explain(false).build();
  }

  SearchResponse answer() {
    SearchResponse counts = Objects.requireNonNull(first);
    return counts.withHits(hits).withCursor(passed == end && counts.total() > end ? cursor : null);
  }

  private SearchRequest.Builder next() {
    return given.toBuilder().offset(0).limit(Math.min(HITS, end - passed));
  }
}
