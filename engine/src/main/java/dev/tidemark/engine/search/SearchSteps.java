package dev.tidemark.engine.search;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One search in steps at one version, for when its parts are too large to be held at once. Its
 * answer is that of one pass ({@code QueryAgainstModelTest}).
 *
 * <p>Each step brings the parts of some shards, which are summed as they pile up. A hybrid or
 * grouped search ranks more rows than it shows. So it runs without their fields first, and then
 * looks up those of its page. A search that is sorted by keywords goes in {@link ShortPages}.
 */
public final class SearchSteps {
  private final SearchRequest given;
  private final Query whole;
  private final long mostUnsummedBytes;
  private final List<Partial> parts = new ArrayList<>();
  private final @Nullable ShortPages pages;
  private long unsummedBytes;
  private SearchRequest request;
  private Query query;
  private ShardSet missing;

  /** The answer without its hits' fields, while those are looked up. */
  private @Nullable SearchResponse ranked;

  /** {@code whole} is what {@code given} was compiled to. */
  public SearchSteps(Query whole, SearchRequest given, long mostUnsummedBytes) {
    this.given = given;
    this.mostUnsummedBytes = mostUnsummedBytes;
    this.whole = whole;
    pages = ShortPages.suit(whole) ? new ShortPages(given) : null;
    if (ranksFirst()) {
      request = given.toBuilder().select(List.of()).highlight(null).build();
    } else {
      request = pages == null ? given : pages.first();
    }
    query =
        ranksFirst() || pages != null
            ? Query.compile(whole.spec(), request).loosened(whole.loosening())
            : whole;
    missing = query.shards();
  }

  /** What the next step asks. */
  public SearchRequest request() {
    return request;
  }

  /** The same, in its present round. */
  public Query query() {
    return query;
  }

  /** The next step asks any of these. */
  public ShardSet missing() {
    return missing;
  }

  /** Takes what a step found. Returns the answer, or null if that needs another step. */
  public @Nullable SearchResponse add(List<Partial> found, long version, long through) {
    for (Partial part : found) {
      parts.add(part);
      missing = missing.minus(part.shards());
      unsummedBytes += part.heapBytes();
    }
    if (missing.isEmpty()) {
      return endRound(version, through);
    }
    if (unsummedBytes > mostUnsummedBytes) {
      Partial sum = Merge.sum(query, parts);
      parts.clear();
      parts.add(sum);
      unsummedBytes = 0;
    }
    return null;
  }

  private @Nullable SearchResponse endRound(long version, long through) {
    Loosening next = query.nextRound(parts.stream().map(Partial::census).toList());
    if (!next.equals(query.loosening())) {
      startRound(query.loosened(next));
      return null;
    }
    SearchResponse merged = query.merge(version, through, parts);
    if (pages != null) {
      SearchRequest following = pages.add(merged);
      return following == null ? pages.answer() : goOnWith(following);
    }
    if (ranked != null) {
      return withRows(ranked, merged.hits());
    }
    if (!ranksFirst() || merged.hits().isEmpty()) {
      return merged;
    }
    ranked = merged;
    return goOnWith(lookUp(merged.hits().stream().map(Hit::id).toList()));
  }

  private @Nullable SearchResponse goOnWith(SearchRequest next) {
    request = next;
    startRound(Query.compile(whole.spec(), request).loosened(query.loosening()));
    return null;
  }

  private void startRound(Query next) {
    query = next;
    missing = next.shards();
    parts.clear();
    unsummedBytes = 0;
  }

  private boolean ranksFirst() {
    return ranksMoreThanItShows(whole);
  }

  static boolean ranksMoreThanItShows(Query query) {
    return query.isHybrid() || query.request().groupBy() != null;
  }

  /** It matches as the search did, since that decides what is highlighted. */
  private SearchRequest lookUp(List<String> ids) {
    SearchRequest.Builder page = given.toBuilder().ids(ids).offset(0).limit(ids.size());
    page.groupBy(null).facets(null).stats(null).sort(null).boost(null).explain(false);
    return (whole.isHybrid() ? page : page.vector(null)).build();
  }

  private static SearchResponse withRows(SearchResponse ranked, List<Hit> rows) {
    var byId = new HashMap<String, Hit>();
    rows.forEach(row -> byId.put(row.id(), row));
    var hits = new ArrayList<Hit>();
    for (Hit hit : ranked.hits()) {
      Hit row = Objects.requireNonNull(byId.get(hit.id()), hit.id());
      hits.add(new Hit(hit.id(), hit.score(), row.row(), row.highlight()));
    }
    return ranked.withHits(hits);
  }
}
