package dev.tidemark.engine.search;

import dev.tidemark.api.Limits;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Partial.Ranked;
import dev.tidemark.engine.Query;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of the ids that a delete by filter is made of. Each page goes through all the matches, so
 * a page is as long as the heap allows, and the search's {@code limit} is only its least length.
 *
 * @param isCut whether more matches may follow
 */
public record IdListing(List<Ranked> hits, boolean isCut) {
  /** The most bytes of ids in a page, and in each of its parts. */
  public static final int MAX_BYTES = Limits.MAX_PAGE_BYTES;

  /**
   * Joins parts, as far as the first that may have been cut short. A node of an earlier release
   * cuts its part at the limit ({@code IdListingTest}).
   */
  static IdListing of(Query query, List<Matches> parts) {
    var all = new ArrayList<Ranked>();
    Ranked cut = null;
    for (Matches part : parts) {
      List<Ranked> hits = part.hits();
      all.addAll(hits);
      boolean mayHaveMore = hits.size() >= query.request().limit() && hits.size() < part.total();
      if (mayHaveMore && (cut == null || Ranked.ORDER.compare(hits.getLast(), cut) < 0)) {
        cut = hits.getLast();
      }
    }
    all.sort(Ranked.ORDER);
    int end = 0;
    for (long bytes = 0; end < Math.min(all.size(), query.wanted()); end++) {
      bytes += all.get(end).position().length;
      if (bytes > MAX_BYTES || (cut != null && Ranked.ORDER.compare(all.get(end), cut) > 0)) {
        break;
      }
    }
    return new IdListing(List.copyOf(all.subList(0, end)), cut != null || end < all.size());
  }
}
