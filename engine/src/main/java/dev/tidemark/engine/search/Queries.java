package dev.tidemark.engine.search;

import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.FacetPlan;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Searchable;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The searches of one call. They go to the shards together, and so read the same version. */
public record Queries(CollectionSpec spec, List<Query> each) {
  /** What a range takes in an answer, as objects and as JSON. */
  private static final int RANGE_BYTES = 400;

  /** Throws a {@code bad_request} if any does not suit the collection. */
  public static Queries compile(CollectionSpec spec, SearchCall call) {
    var each = new ArrayList<Query>(call.searches().size());
    for (SearchRequest search : call.searches()) {
      try {
        each.add(Query.compile(spec, search));
      } catch (TidemarkException e) {
        throw call instanceof SearchRequest
            ? e
            : new TidemarkException(
                e.code(), "searches[%d]: %s".formatted(each.size(), e.getMessage()), e);
      }
    }
    return new Queries(spec, each);
  }

  /**
   * How far each search must loosen in another round, or nothing if these parts make the answers.
   *
   * @param found for each set of shards, the census of each of its parts
   */
  public List<Loosening> nextRound(List<List<Census>> found) {
    var next = new ArrayList<Loosening>(each.size());
    for (Query query : each) {
      next.add(query.nextRound(found.stream().map(ofShards -> ofShards.get(next.size())).toList()));
    }
    return next.equals(each.stream().map(Query::loosening).toList()) ? List.of() : next;
  }

  /** The searches of the round that {@link #nextRound} called for, or these if it did not. */
  public Queries inRound(List<Loosening> round) {
    if (round.isEmpty()) {
      return this;
    }
    var loosened = new ArrayList<Query>(each.size());
    each.forEach(query -> loosened.add(query.loosened(round.get(loosened.size()))));
    return new Queries(spec, loosened);
  }

  /** The same, each {@linkplain Query#ofFeatureLevel2 as release 0.6.0 starts it}. */
  public Queries ofFeatureLevel2() {
    return round().isEmpty()
        ? this
        : new Queries(spec, each.stream().map(Query::ofFeatureLevel2).toList());
  }

  /** What another node needs for {@link #inRound}, which is nothing unless any ranks words. */
  public List<Loosening> round() {
    for (Query query : each) {
      if (query.ranksWords()) {
        return each.stream().map(Query::loosening).toList();
      }
    }
    return List.of();
  }

  /** The same, each as an {@link IdListing}. */
  public Queries listingIds() {
    return new Queries(spec, each.stream().map(Query::listingIds).toList());
  }

  public boolean mayLoosen() {
    return any(request -> request.query() != null);
  }

  /** The shards that can have a match of any. */
  public ShardSet shards() {
    ShardSet shards = ShardSet.EMPTY;
    for (Query query : each) {
      shards = shards.union(query.shards());
    }
    return shards;
  }

  /** Whether {@link SearchSteps} may answer them where one pass gets {@code too_large}. */
  public boolean mayFitInSteps() {
    return each.size() > 1
        || SearchSteps.ranksMoreThanItShows(each.getFirst())
        || ShortPages.suit(each.getFirst());
  }

  /** The heap that their answers take beyond the parts, which list no empty range. */
  public long rangeBytes() {
    long ranges = 0;
    for (Query query : each) {
      for (FacetPlan facet : query.facets()) {
        ranges += facet.ranges();
      }
    }
    return RANGE_BYTES * ranges;
  }

  public boolean hasVector() {
    return any(request -> request.vector() != null);
  }

  public boolean explains() {
    return any(SearchRequest::explain);
  }

  /**
   * Every search comes here. A stream's code has left the processor's caches by then, and takes
   * microseconds to bring back, so that path has loops. See journal/searching-twice.md.
   */
  private boolean any(Predicate<SearchRequest> test) {
    for (Query query : each) {
      if (test.test(query.request())) {
        return true;
      }
    }
    return false;
  }

  /**
   * One part for each search. Several together may take no more of the heap than one could. Past
   * that, their entry asks for each by itself.
   */
  public List<Partial> search(
      Searchable slice, ShardSet shards, Deadline deadline, HeapAllowance heap, IdleCores cores) {
    var parts = new ArrayList<Partial>(each.size());
    long bytes = 0;
    for (Query query : each) {
      bytes += parts.isEmpty() ? 0 : parts.getLast().heapBytes();
      if (bytes > Limits.MAX_PAGE_BYTES) {
        throw new TidemarkException(
            ErrorCode.TOO_LARGE,
            "searches: their hits and facets take over %d bytes".formatted(Limits.MAX_PAGE_BYTES));
      }
      parts.add(slice.search(query, shards, deadline, heap, cores));
    }
    return parts;
  }

  /** Joins what {@link #search} gave for other segments of the same shards. */
  public List<Partial> add(List<Partial> some, List<Partial> others) {
    var sums = new ArrayList<Partial>(each.size());
    for (Query query : each) {
      sums.add(query.add(some.get(sums.size()), others.get(sums.size())));
    }
    return sums;
  }

  /** Joins what {@link #search} gave for each set of shards into one answer for each search. */
  public List<SearchResponse> merge(long version, long through, List<List<Partial>> found) {
    var answers = new ArrayList<SearchResponse>(each.size());
    for (Query query : each) {
      var parts = new ArrayList<Partial>(found.size());
      found.forEach(ofShards -> parts.add(ofShards.get(answers.size())));
      answers.add(query.merge(version, through, parts));
    }
    return answers;
  }
}
