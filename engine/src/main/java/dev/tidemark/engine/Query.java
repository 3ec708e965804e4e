package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.search.CursorText;
import dev.tidemark.engine.search.IdListing;
import dev.tidemark.engine.search.Merge;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A search that has been checked against its collection. It is immutable and cheap to make: the
 * entry and each node that serves a part compile the same request.
 */
public final class Query {
  private static final int USUAL_FUSED_ROWS = 50;

  /** A hybrid search's {@code min_similarity}, unless it has one. */
  private static final float USUAL_NEAR = 0.5f;

  /** {@link Loosening.Round#NEAREST_PASSING} rounds a similarity down to one part in this many. */
  private static final double SIMILARITY_STEPS = 10;

  private final CollectionSpec spec;
  private final SearchRequest request;
  private final List<String> words;
  private final Ordering ordering;
  private final PromotedIds promoted;
  private final List<FacetPlan> facets;
  private final List<Field> stats;
  private final ShardSet shards;
  private final Loosening loosening;
  private final boolean listsIds;

  private Query(
      CollectionSpec spec, SearchRequest request, @Nullable Loosening later, boolean listsIds) {
    this.listsIds = listsIds;

    this.spec = spec;
    this.request = request;
    words = words(request.query() != null ? request.query() : request.text());
    if (request.text() != null && words.size() > Limits.MAX_QUERY_WORDS) {
      throw Checks.bad("text is past the limit of " + Limits.MAX_QUERY_WORDS + " words");
    }
    ordering = findOrdering();
    String cursor = request.cursor();
    promoted =
        PromotedIds.of(
            request, ordering, cursor == null ? null : CursorText.read(spec, ordering, cursor));
    facets = eachOnce(request.facets(), facet -> new FacetPlan(facet, spec));
    stats = eachOnce(request.stats(), name -> Checks.field(spec, "stats", name));
    shards = loosens() ? spec.allShards() : shardsOf(spec, request.ids());
    boolean byTiers = cursor == null || CursorText.isByTiers(cursor);
    loosening = later != null ? later : Loosening.first(isHybrid(), byTiers);
  }

  /** Where no row has a score, that key decides nothing and is left out. */
  private Ordering findOrdering() {
    boolean scored = !words.isEmpty() || request.vector() != null || !request.boost().isEmpty();
    var keys = new ArrayList<Ordering.Key>();
    for (Sort sort : request.sort()) {
      if (sort.byId()) {
        break; // Every ordering ends with the id.
      } else if (!sort.byScore()) {
        Field field = Checks.field(spec, "sort", sort.field());
        keys.add(new Ordering.Key(field, sort.order() == Sort.Order.DESC));
      } else if (scored && !keys.contains(Ordering.Key.SCORE)) {
        keys.add(Ordering.Key.SCORE);
      }
    }
    if (request.sort().isEmpty() && scored) {
      keys.add(Ordering.Key.SCORE);
    }
    return new Ordering(keys);
  }

  /**
   * Checks a request. Its cursor, if any, must be one that {@link #merge} gave.
   *
   * @throws TidemarkException a {@code bad_request} that names the key and field at fault
   */
  public static Query compile(CollectionSpec spec, SearchRequest request) {
    return new Query(spec, request.check(spec), null, false);
  }

  /** The same search in a later round. */
  public Query loosened(Loosening next) {
    return new Query(spec, request, next, listsIds);
  }

  /** The same search from its start, by {@link CountedLoosening}. A cursor keeps its own rule. */
  public Query ofFeatureLevel2() {
    return ranksWords() && request.cursor() == null
        ? loosened(Loosening.first(isHybrid(), false))
        : this;
  }

  /** The same search by filter as an {@link IdListing}. */
  public Query listingIds() {
    return new Query(spec, request, loosening, true);
  }

  /** What a hit carries for its value of {@code group_by}. */
  public byte[] groupOf(byte[] value) {
    return Groups.keyOf(value);
  }

  public boolean listsIds() {
    return listsIds;
  }

  public Loosening loosening() {
    return loosening;
  }

  public CollectionSpec spec() {
    return spec;
  }

  /** The request, with each filter value in its field's type. */
  public SearchRequest request() {
    return request;
  }

  /** Whether it is a {@code query}, or {@code text} with weights, and has words. */
  public boolean ranksWords() {
    return (request.query() != null || !request.weights().isEmpty()) && !words.isEmpty();
  }

  /** Whether it has {@link Loosening tiers}, among all rows and whatever its ids. */
  public boolean loosens() {
    return request.query() != null && !words.isEmpty();
  }

  /** Whether it has filters, phrases or excluded words, all of which narrow its matches alike. */
  public boolean isFiltered() {
    return !request.filter().isEmpty() || filtersByWords();
  }

  public boolean filtersByWords() {
    return !request.phrases().isEmpty() || !request.without().isEmpty();
  }

  public PromotedIds promoted() {
    return promoted;
  }

  /** The shards that bear on the answer: all of them, unless it only looks up ids. Never none. */
  public ShardSet shards() {
    return shards;
  }

  /** The words of the text or query, as typed. With none, it asks for nothing. */
  public List<String> words() {
    return words;
  }

  /** Whether it ranks both by a query's words and by a vector. */
  public boolean isHybrid() {
    return request.vector() != null && loosens();
  }

  /**
   * Whether every match needs its cosine: to be held against {@code min_similarity}, or as one key
   * of a sort. Beside a blank {@code query}, a vector means what it does without one.
   */
  public boolean comparesEveryVector() {
    return request.vector() != null
        && !isHybrid()
        && (vector().minSimilarity() != null || sortsByScoreAndFields());
  }

  public boolean sortsByScoreAndFields() {
    return ordering.scoreKey() >= 0 && !ordering.isByScoreAlone();
  }

  /**
   * Whether closer matches come first though it is sorted by a field. Otherwise the cheapest shirt
   * would be a skirt.
   */
  public boolean sortsWithinLevels() {
    return loosening.byTiers()
        && loosens()
        && !isHybrid()
        && !ordering.keys().isEmpty()
        && ordering.scoreKey() != 0;
  }

  /**
   * Whether a page that the levels with all the words can fill has no row of a later level. A
   * cursor may be past those rows, and a group may stand for many of them.
   */
  public boolean fillsPageByLevel() {
    return loosening.byTiers()
        && !isHybrid()
        && !ordering.keys().isEmpty()
        && after() == null
        && request.groupBy() == null
        && !listsIds;
  }

  /** How many of the nearest rows a hybrid search fuses, with as many of the best by words. */
  public int fusedRows() {
    return vector().nearest() == 0 ? USUAL_FUSED_ROWS : vector().nearest();
  }

  /** It is rounded as scores are, so that a hit's own score lets that hit through. */
  public float minSimilarity() {
    Double least = vector().minSimilarity();
    return least == null || least == -1 ? Float.NEGATIVE_INFINITY : least.floatValue();
  }

  /** The least cosine at which a row matches by its vector. */
  public float nearSimilarity() {
    boolean usual = isHybrid() && loosening.byTiers() && vector().minSimilarity() == null;
    return usual ? USUAL_NEAR : minSimilarity();
  }

  /** The search by vector alone that finds one list of a hybrid search's {@link Neighbours}. */
  public Query forNeighbours(boolean filtered) {
    SearchRequest.Builder nearest =
        SearchRequest.builder().vector(vector().withMinSimilarity(null)).scope(request.scope());
    if (filtered) {
      nearest.filter(request.filter()).weights(request.weights());
      nearest.phrases(request.phrases()).without(request.without());
    }
    return derived(nearest.select(List.of()).limit(fusedRows()));
  }

  /** The search by vector alone that is a hybrid one's {@link Loosening.Round#NEAREST_PASSING}. */
  public Query forNearestPassing() {
    double nearest = loosening.neighbours().passing().getFirst().similarity();
    double step = Math.min(Math.rint(nearest * SIMILARITY_STEPS), SIMILARITY_STEPS - 1);
    // Scores are floats, and the one for 0.7 is a little under seven tenths.
    step -= (float) (step / SIMILARITY_STEPS) > nearest ? 1 : 0;
    double least = Math.max(Math.max(-1, step / SIMILARITY_STEPS), minSimilarity());
    SearchRequest.Builder near =
        request.toBuilder().query(null).boost(null).vector(vector().withMinSimilarity(least));
    return derived(near.offset(wanted() - request.limit()));
  }

  private Query derived(SearchRequest.Builder other) {
    return new Query(spec, other.build(), null, false);
  }

  private VectorQuery vector() {
    return Objects.requireNonNull(request.vector());
  }

  /** How many hits each part must bring, of each level. Under {@code group_by}, how many groups. */
  public int wanted() {
    if (listsIds) {
      return Limits.MAX_BATCH_ROWS;
    }
    int end = request.limit() == 0 ? 0 : request.offset() + request.limit();
    return fuses() ? Math.max(end, fusedRows()) : end;
  }

  /**
   * How many of its best hits each part must also bring, whatever their groups. A row that is its
   * group's second by words and by vector may be the first once they are fused ({@code
   * HybridSearchTest}).
   */
  public int wantedUngrouped() {
    return fuses() && request.groupBy() != null ? fusedRows() : 0;
  }

  /** Whether it is a hybrid search whose hits need their scores. */
  public boolean fuses() {
    return isHybrid() && ordering.scoreKey() >= 0 && request.limit() > 0;
  }

  /**
   * Whether a query stops at a level, given the sums up to it. What holds for some shards holds for
   * all, so a part may leave out the levels after the one that settles it alone.
   *
   * <p>Ids have no say. Otherwise a search that only narrows another would bring new rows.
   */
  public boolean settles(int level, long unfiltered, boolean anyPasses) {
    return loosening.byTiers()
        ? anyPasses && level > Matches.NEARLY_ALL && (level - Matches.NEARLY_ALL) % 2 == 1
        : CountedLoosening.settles(loosening, words.size(), level, unfiltered, anyPasses);
  }

  public Ordering ordering() {
    return ordering;
  }

  /** The position that every hit must come after, unless it is promoted. */
  public byte @Nullable [] after() {
    return promoted.othersAfter();
  }

  /** In the order of {@link Matches#facets}. */
  public List<FacetPlan> facets() {
    return facets;
  }

  public List<Field> stats() {
    return stats;
  }

  /**
   * Joins the parts of an answer.
   *
   * @throws IllegalStateException unless they cover each of {@link #shards}, and no shard twice, or
   *     if they call for another round
   */
  public SearchResponse merge(long version, long through, List<Partial> partials) {
    if (loosens() && !next(partials).equals(loosening)) {
      throw new IllegalStateException("the query called for another round");
    }
    return new Merge(this, partials).answer(version, through);
  }

  /** Joins two parts that are of other segments of the same shards. */
  public Partial add(Partial some, Partial others) {
    return Merge.sum(this, List.of(some, others));
  }

  /** Carries it out in one process. {@code search} gives the parts for all its shards. */
  public SearchResponse answer(long version, long through, Function<Query, List<Partial>> search) {
    List<Partial> partials = search.apply(this);
    Loosening next = next(partials);
    return next.equals(loosening)
        ? merge(version, through, partials)
        : loosened(next).answer(version, through, search);
  }

  private Loosening next(List<Partial> partials) {
    return nextRound(partials.stream().map(Partial::census).toList());
  }

  /** What the next round goes by, which is its own {@link #loosening} if this one is the last. */
  public Loosening nextRound(List<Census> parts) {
    return loosens() ? loosening.next(this, Census.sum(parts, this)) : loosening;
  }

  private static <T, R> List<R> eachOnce(List<T> given, Function<T, R> compile) {
    return given.isEmpty() ? List.of() : given.stream().distinct().map(compile).toList();
  }

  /** A text, split at white space. */
  public static List<String> words(@Nullable String text) {
    if (text == null) {
      return List.of();
    }
    var words = new ArrayList<String>(4);
    for (int from = 0, at = 0; at <= text.length(); at++) {
      if (at == text.length() || isSpace(text.charAt(at))) {
        if (at > from) {
          words.add(text.substring(from, at));
        }
        from = at + 1;
      }
    }
    return words;
  }

  private static boolean isSpace(char c) {
    return Character.isSpaceChar(c) || (c >= '\t' && c <= '\r');
  }

  private static ShardSet shardsOf(CollectionSpec spec, @Nullable List<String> ids) {
    if (ids == null) {
      return spec.allShards();
    }
    ShardSet shards = ShardSet.EMPTY;
    for (String id : ids) {
      shards = shards.union(ShardSet.of(ShardHash.shard(id, spec.shards())));
    }
    return ids.isEmpty() ? ShardSet.of(0) : shards;
  }
}
