package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import dev.tidemark.model.CollectionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonPOJOBuilder;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A search. Hits come in the order of {@code sort}, or else by falling score, and then by id.
 *
 * @param text words that must all occur, each in any text field
 * @param query what a shopper typed, which may be unfinished, misspelt or partly in vain
 * @param weights the fields to search, and what each counts for. With none, all text counts alike.
 * @param stats the numbers and dates whose range among the matches is wanted
 * @param groupBy a keyword of whose every value only the best hit is wanted
 * @param select the fields that a hit's row is to have, or null for all
 * @param highlight the fields to mark the words in: none if null, and all that are searched if
 *     empty
 * @param facetSize how many of each facet's most frequent values to return
 * @param ids if given, only these rows can match
 * @param cursor from the previous page of the same search
 * @param pin whether every page is to be read at the first page's version
 * @param scope more filters, for what a shopper cannot change
 * @param phrases each has words that must occur together and in order
 * @param without words, or phrases, that must not occur
 * @param promote ids that come first, in this order, if they pass the scope and filters
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonDeserialize(builder = SearchRequest.Builder.class)
public record SearchRequest(
    @Nullable String text,
    @Nullable String query,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Double> weights,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonFormat(with = JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED)
        List<Boost> boost,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Filter> filter,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Sort> sort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSerialize(contentConverter = Facet.ShortForm.class)
        List<Facet> facets,
    int facetSize,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stats,
    @Nullable String groupBy,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int offset,
    int limit,
    @Nullable List<String> select,
    @Nullable List<String> highlight,
    @Nullable List<String> ids,
    @Nullable VectorQuery vector,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long minVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long minChange,
    int timeoutMs,
    @Nullable String cursor,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pin,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean explain,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Filter> scope,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> phrases,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> without,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> promote)
    implements SearchCall {

  public static final int DEFAULT_LIMIT = 10;
  public static final int DEFAULT_FACET_SIZE = 1_000;
  public static final int DEFAULT_TIMEOUT_MS = 5_000;

  public SearchRequest {
    SearchChecks.checkWords("text", text);
    SearchChecks.checkWords("query", query);
    weights = SearchChecks.checkWeights(weights);
    filter = Checks.list("filter", filter, Limits.MAX_FILTERS);
    Filter.checkSize(filter);
    scope = Checks.list("scope", scope, Limits.MAX_FILTERS);
    Filter.checkSize("scope", scope);
    boost = SearchChecks.checkBoosts(boost);
    phrases = SearchChecks.checkPhrases("phrases", phrases);
    without = SearchChecks.checkPhrases("without", without);
    promote = Checks.list("promote", promote, Limits.MAX_IDS);
    promote.forEach(id -> Checks.id("an id in promote", id));
    stats = Checks.list("stats", stats, Limits.MAX_FACETS);
    select = select == null ? null : Checks.list("select", select, Limits.MAX_FIELDS + 1);
    highlight = highlight == null ? null : Checks.list("highlight", highlight, Limits.MAX_FIELDS);
    Checks.between("offset", offset, 0, Limits.MAX_OFFSET);
    sort = Checks.list("sort", sort, Limits.MAX_SORTS);
    facets = Checks.list("facets", facets, Limits.MAX_FACETS);
    Checks.between("facet_size", facetSize, 1, Limits.MAX_FACET_SIZE);
    if (ids != null) {
      ids = Checks.list("ids", ids, Limits.MAX_IDS);
      ids.forEach(id -> Checks.id("an id in ids", id));
    }
    Checks.between("limit", limit, 0, Limits.MAX_HITS);
    timeoutMs = SearchChecks.checkWaiting(minVersion, minChange, timeoutMs);
    if (cursor != null) {
      Checks.atMost("cursor", cursor.length(), Limits.MAX_CURSOR_CHARS);
    }
    if (vector != null && (cursor != null || pin)) {
      throw Checks.bad("vector is paged with offset, and cannot go with cursor or pin");
    }
    if (vector != null
        && query == null
        && vector.minSimilarity() == null
        && !sort.stream().allMatch(Sort::byScore)) {
      throw Checks.bad("vector cannot go with sort, unless query or min_similarity picks the rows");
    }
    if (offset != 0 && cursor != null) {
      throw Checks.bad("offset cannot go with cursor, which already says where the page starts");
    }
    if (text != null && query != null) {
      throw Checks.bad("text and query cannot go together");
    }
    if (vector != null && !boost.isEmpty() && query == null) {
      throw Checks.bad("boost goes with vector only in a search that has a query too");
    }
    if (groupBy != null && (cursor != null || pin)) {
      throw Checks.bad("group_by is paged with offset, and cannot go with cursor or pin");
    }
  }

  public static Builder builder() {
    return new Builder();
  }

  @Override
  public List<SearchRequest> searches() {
    return List.of(this);
  }

  @Override
  public SearchRequest withTimeoutMs(int millis) {
    return toBuilder().timeoutMs(millis).build();
  }

  @Override
  public SearchRequest withMinVersion(long version) {
    return toBuilder().minVersion(version).build();
  }

  public Builder toBuilder() {
    return builder()
        .text(text)
        .query(query)
        .weights(weights)
        .boosts(boost)
        .scope(scope)
        .phrases(phrases)
        .without(without)
        .promote(promote)
        .stats(stats)
        .groupBy(groupBy)
        .offset(offset)
        .select(select)
        .highlight(highlight)
        .filter(filter)
        .sort(sort)
        .facetsBy(facets)
        .facetSize(facetSize)
        .limit(limit)
        .ids(ids)
        .vector(vector)
        .minVersion(minVersion)
        .minChange(minChange)
        .timeoutMs(timeoutMs)
        .cursor(cursor)
        .pin(pin)
        .explain(explain);
  }

  /**
   * The same search with each filter value in its field's Java type (see {@link Values#of}).
   *
   * @throws TidemarkException if it does not suit the collection's fields
   */
  public SearchRequest check(CollectionSpec spec) {
    SearchChecks.checkFields(this, spec);
    if (filter.isEmpty() && scope.isEmpty() && boost.isEmpty()) {
      return this;
    }
    var boosts = new ArrayList<Boost>();
    boost.forEach(each -> boosts.add(each.check(spec)));
    return toBuilder()
        .filter(SearchChecks.typed(filter, spec))
        .scope(SearchChecks.typed("scope", scope, spec))
        .boosts(boosts)
        .build();
  }

  /** Builds a search. Each call replaces what was set for that key, and null means the default. */
  @JsonPOJOBuilder(withPrefix = "")
  public static final class Builder {
    private @Nullable String text;
    private @Nullable String query;
    private Map<String, Double> weights = Map.of();
    private List<Boost> boost = List.of();
    private List<Filter> scope = List.of();
    private List<String> phrases = List.of();
    private List<String> without = List.of();
    private List<String> promote = List.of();
    private List<String> stats = List.of();
    private @Nullable String groupBy;
    private int offset;
    private @Nullable List<String> select;
    private @Nullable List<String> highlight;
    private List<Filter> filter = List.of();
    private List<Sort> sort = List.of();
    private List<Facet> facets = List.of();
    private int facetSize = DEFAULT_FACET_SIZE;
    private @Nullable Integer limit;
    private @Nullable List<String> ids;
    private @Nullable VectorQuery vector;
    private long minVersion;
    private long minChange;
    private int timeoutMs = DEFAULT_TIMEOUT_MS;
    private @Nullable String cursor;
    private boolean pin;
    private boolean explain;

    private Builder() {}

    public Builder text(@Nullable String words) {
      text = words;
      return this;
    }

    public Builder query(@Nullable String value) {
      query = value;
      return this;
    }

    public Builder weights(@Nullable Map<String, Double> value) {
      weights = value == null ? Map.of() : value;
      return this;
    }

    public Builder boost(@Nullable Boost value) {
      return boosts(value == null ? null : List.of(value));
    }

    /** Their factors multiply. */
    @JsonSetter("boost")
    @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
    public Builder boosts(@Nullable List<Boost> all) {
      boost = all == null ? List.of() : all;
      return this;
    }

    public Builder scope(@Nullable List<Filter> value) {
      scope = value == null ? List.of() : value;
      return this;
    }

    public Builder phrases(@Nullable List<String> value) {
      phrases = value == null ? List.of() : value;
      return this;
    }

    public Builder without(@Nullable List<String> value) {
      without = value == null ? List.of() : value;
      return this;
    }

    public Builder promote(@Nullable List<String> value) {
      promote = value == null ? List.of() : value;
      return this;
    }

    public Builder stats(@Nullable List<String> value) {
      stats = value == null ? List.of() : value;
      return this;
    }

    public Builder groupBy(@Nullable String value) {
      groupBy = value;
      return this;
    }

    public Builder offset(int value) {
      offset = value;
      return this;
    }

    public Builder select(@Nullable List<String> value) {
      select = value;
      return this;
    }

    public Builder highlight(@Nullable List<String> value) {
      highlight = value;
      return this;
    }

    /** In JSON, true stands for all the fields that are searched. */
    @JsonSetter("highlight")
    Builder highlightFromJson(@Nullable Object value) {
      return switch (value) {
        case null -> highlight(null);
        case Boolean all -> highlight(all ? List.of() : null);
        case List<?> names when names.stream().allMatch(String.class::isInstance) ->
            highlight(names.stream().map(String.class::cast).toList());
        default -> throw Checks.bad("must be true, or a list of fields");
      };
    }

    public Builder filter(@Nullable List<Filter> all) {
      filter = all == null ? List.of() : all;
      return this;
    }

    public Builder sort(@Nullable List<Sort> keys) {
      sort = keys == null ? List.of() : keys;
      return this;
    }

    public Builder facets(@Nullable List<String> fields) {
      return facetsBy(fields == null ? null : fields.stream().map(Facet::of).toList());
    }

    /** As {@link #facets}, for those with ranges, a prefix or counts of groups. */
    @JsonSetter("facets")
    public Builder facetsBy(@Nullable List<Facet> all) {
      facets = all == null ? List.of() : all;
      return this;
    }

    public Builder facetSize(@Nullable Integer size) {
      facetSize = size == null ? DEFAULT_FACET_SIZE : size;
      return this;
    }

    /** By default 10, or as many as there are {@code ids}. */
    public Builder limit(@Nullable Integer hits) {
      limit = hits;
      return this;
    }

    public Builder ids(@Nullable List<String> wanted) {
      ids = wanted;
      return this;
    }

    public Builder vector(@Nullable VectorQuery query) {
      vector = query;
      return this;
    }

    public Builder minVersion(long version) {
      minVersion = version;
      return this;
    }

    public Builder minChange(long change) {
      minChange = change;
      return this;
    }

    public Builder timeoutMs(@Nullable Integer millis) {
      timeoutMs = millis == null ? DEFAULT_TIMEOUT_MS : millis;
      return this;
    }

    public Builder cursor(@Nullable String position) {
      cursor = position;
      return this;
    }

    public Builder pin(boolean pinned) {
      pin = pinned;
      return this;
    }

    public Builder explain(boolean explained) {
      explain = explained;
      return this;
    }

    public SearchRequest build() {
      int hits = limit != null ? limit : ids != null ? ids.size() : DEFAULT_LIMIT;
      return new SearchRequest(
          text,
          query,
          weights,
          boost,
          filter,
          sort,
          facets,
          facetSize,
          stats,
          groupBy,
          offset,
          hits,
          select,
          highlight,
          ids,
          vector,
          minVersion,
          minChange,
          timeoutMs,
          cursor,
          pin,
          explain,
          scope,
          phrases,
          without,
          promote);
    }
  }
}
