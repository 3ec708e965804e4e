package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An answer, all of it from one version.
 *
 * @param through the newest seal in that version
 * @param facets each facet's values, by falling count and then by value
 * @param cursor asks for the next page, if there may be one
 * @param explain what each shard really read, if that was asked for
 * @param matched what a {@code query} settled on
 * @param groups how many groups the matches of a search with {@code group_by} make
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SearchResponse(
    long version,
    long through,
    long total,
    List<Hit> hits,
    Map<String, List<FacetCount>> facets,
    @Nullable String cursor,
    @Nullable List<ShardView> explain,
    @Nullable Map<String, Stats> stats,
    @Nullable Matched matched,
    @Nullable Long groups) {

  /** What the loosest of the matches has of the query. */
  public enum Matched {
    @JsonProperty("all_words")
    ALL_WORDS,
    @JsonProperty("with_typos")
    WITH_TYPOS,
    @JsonProperty("some_words")
    SOME_WORDS
  }

  public SearchResponse(
      long version,
      long through,
      long total,
      List<Hit> hits,
      Map<String, List<FacetCount>> facets,
      @Nullable String cursor,
      @Nullable List<ShardView> explain) {
    this(version, through, total, hits, facets, cursor, explain, null, null, null);
  }

  public SearchResponse withHits(List<Hit> others) {
    return new SearchResponse(
        version, through, total, others, facets, cursor, explain, stats, matched, groups);
  }

  public SearchResponse withCursor(@Nullable String other) {
    return new SearchResponse(
        version, through, total, hits, facets, other, explain, stats, matched, groups);
  }
}
