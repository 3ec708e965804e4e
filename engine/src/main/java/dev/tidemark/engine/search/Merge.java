package dev.tidemark.engine.search;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.Stats;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.FacetPlan;
import dev.tidemark.engine.Groups;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Partial.Ranked;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Range;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Joins the parts of one search's answer. */
public final class Merge {
  private final Query query;
  private final SearchRequest request;
  private final List<Matches> settled;
  private final List<ShardView> views;

  private Merge(Query query, List<Matches> matches, List<ShardView> views) {
    this.query = query;
    this.request = query.request();
    this.settled = new ArrayList<>(matches);
    this.views = new ArrayList<>(views);
  }

  public Merge(Query query, List<Partial> partials) {
    this(query, List.of(), List.of());
    ShardSet covered = ShardSet.EMPTY;
    for (Partial partial : partials) {
      if (covered.intersects(partial.shards())) {
        throw new IllegalStateException("shards " + partial.shards() + " overlap " + covered);
      }
      covered = covered.union(partial.shards());
      settled.addAll(partial.levels());
      views.addAll(partial.explain());
    }
    if (!covered.containsAll(query.shards())) {
      throw new IllegalStateException("no part covers shards " + query.shards().minus(covered));
    }
    views.sort(Comparator.comparingInt(ShardView::shard));
    if (query.loosens()) {
      Census all = Census.sum(partials.stream().map(Partial::census).toList(), query);
      int last = all.settledLevel(query);
      settled.removeIf(matches -> matches.level() > last);
    }
  }

  /** What one search of the segments and shards of all these parts would have found. */
  public static Partial sum(Query query, List<Partial> parts) {
    var byLevel = new TreeMap<Integer, List<Matches>>();
    var views = new TreeMap<Integer, ShardView>();
    for (Partial part : parts) {
      part.levels()
          .forEach(each -> byLevel.computeIfAbsent(each.level(), _ -> new ArrayList<>()).add(each));
      part.explain().forEach(view -> views.merge(view.shard(), view, ShardView::with));
    }
    List<Matches> levels =
        byLevel.values().stream().map(level -> new Merge(query, level, List.of()).sum()).toList();
    return new Partial(
        parts.stream().map(Partial::shards).reduce(ShardSet.EMPTY, ShardSet::union),
        Census.sum(parts.stream().map(Partial::census).toList(), query),
        levels,
        List.copyOf(views.values()));
  }

  /** Like a search, it stops after the hit that passes the limit on a page. */
  private Matches sum() {
    var hits = new ArrayList<Ranked>();
    long bytes = 0;
    for (Ranked hit : query.listsIds() ? IdListing.of(query, settled).hits() : best(_ -> true)) {
      if (bytes <= Limits.MAX_PAGE_BYTES) {
        hits.add(hit);
      }
      bytes += hit.bytes();
    }
    return new Matches(
        settled.getFirst().level(),
        settled.stream().mapToLong(Matches::passed).sum(),
        settled.stream().mapToLong(Matches::total).sum(),
        hits,
        facetCounts(),
        IntStream.range(0, query.stats().size()).mapToObj(this::range).toList(),
        request.groupBy() == null ? null : groups());
  }

  public SearchResponse answer(long version, long through) {
    long total = 0;
    for (Matches matches : settled) {
      total += matches.total();
    }
    if (query.listsIds()) {
      IdListing ids = IdListing.of(query, settled);
      return answer(version, through, total, ids.hits(), ids.isCut());
    }
    List<Ranked> best = afterPromoted(query.isHybrid() ? fuse() : best(Merge::isOrdinary));
    if (query.wanted() > 1) { // Patches can make one row longer than a page.
      checkBytes(best);
    }
    int end = Math.min(best.size(), request.offset() + request.limit());
    List<Ranked> page = best.subList(Math.min(end, request.offset()), end);
    boolean more =
        !page.isEmpty()
            && page.size() == request.limit()
            && total > end
            && request.vector() == null
            && request.groupBy() == null;
    return answer(version, through, total, page, more);
  }

  private SearchResponse answer(
      long version, long through, long total, List<Ranked> page, boolean more) {
    var hits = new Hit[page.size()];
    Arrays.setAll(hits, at -> page.get(at).hit());
    return new SearchResponse(
        version,
        through,
        total,
        List.of(hits),
        facets(),
        more ? CursorText.write(query, page.getLast().position()) : null,
        request.explain() ? views : null,
        query.stats().isEmpty() ? null : stats(),
        request.query() == null ? null : matched(),
        request.groupBy() == null ? null : groups().count());
  }

  private Groups groups() {
    var all = new Groups();
    for (Matches matches : settled) {
      if (matches.groups() != null) {
        all.addAll(matches.groups());
      }
    }
    return all;
  }

  private Matched matched() {
    int loosest = Matches.ALL_WORDS;
    for (Matches matches : settled) {
      loosest = matches.passed() > 0 ? Math.max(loosest, matches.level()) : loosest;
    }
    return switch (loosest) {
      case Matches.ALL_WORDS -> Matched.ALL_WORDS;
      case Matches.WITH_TYPOS -> Matched.WITH_TYPOS;
      default -> Matched.SOME_WORDS;
    };
  }

  private List<Ranked> best(Predicate<Matches> side) {
    var ranked = new ArrayList<Ranked>();
    for (Matches matches : settled) {
      if (side.test(matches)) {
        if (request.groupBy() != null || query.isHybrid()) {
          checkBytes(matches.hits()); // A part that was cut short may lack a hit of this page.
        }
        ranked.addAll(matches.hits());
      }
    }
    ranked.sort(Ranked.ORDER);
    List<Ranked> best = first(ranked, query.wantedUngrouped());
    long sortBytes = 0;
    for (Ranked hit : best) {
      sortBytes += hit.sortBytes();
    }
    checkSortBytes(sortBytes);
    return best;
  }

  /** The first hit of as many groups as are wanted, and the first {@code ungrouped} of all. */
  private List<Ranked> first(List<Ranked> ranked, int ungrouped) {
    if (request.groupBy() == null) {
      return ranked.subList(0, Math.min(ranked.size(), query.wanted()));
    }
    var kept = new ArrayList<Ranked>();
    var seen = new HashSet<ByteBuffer>();
    for (int at = 0, groups = 0; at < ranked.size() && groups < query.wanted(); at++) {
      Ranked hit = ranked.get(at);
      boolean leads = hit.group() == null || seen.add(ByteBuffer.wrap(Groups.keyOf(hit.group())));
      groups += leads ? 1 : 0;
      if (leads || at < ungrouped) {
        kept.add(hit);
      }
    }
    return kept;
  }

  private static boolean isOrdinary(Matches matches) {
    return matches.level() >= Matches.ALL_WORDS;
  }

  /**
   * A search with a vector ranks promoted rows among the others too, so that those keep their
   * places.
   */
  private List<Ranked> afterPromoted(List<Ranked> others) {
    if (query.promoted().ids().isEmpty()) {
      return others;
    }
    var promoted = new HashSet<>(query.promoted().ids());
    var all = new ArrayList<>(best(matches -> matches.level() == Matches.PROMOTED));
    others.stream().filter(each -> !promoted.contains(each.hit().id())).forEach(all::add);
    return first(all, 0);
  }

  private List<Ranked> fuse() {
    List<Ranked> fused =
        Fusion.of(
            query, best(Merge::isOrdinary), best(matches -> matches.level() == Matches.NEAREST));
    fused.sort(Ranked.ORDER);
    return first(fused, 0);
  }

  private static void checkBytes(List<Ranked> hits) {
    long bytes = 0;
    for (Ranked hit : hits) {
      bytes += hit.bytes();
    }
    checkRowBytes(bytes);
  }

  /** A search that has a cursor is then answered by {@link ShortPages}. */
  public static void checkSortBytes(long bytes) {
    if (bytes > Limits.MAX_PAGE_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "with group_by or vector, the sort values of a page, with those that offset skips, take at most "
              + Limits.MAX_PAGE_BYTES
              + " bytes: lower offset or limit, or sort by keywords that are shorter");
    }
  }

  static void checkRowBytes(long bytes) {
    if (bytes > Limits.MAX_PAGE_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "a page's rows, with those that offset skips, take at most "
              + Limits.MAX_PAGE_BYTES
              + " bytes: select fewer fields, or lower limit and follow cursor");
    }
  }

  private List<FacetCounts> facetCounts() {
    if (settled.size() == 1) {
      return settled.getFirst().facets();
    }
    List<FacetCounts> sums = FacetCounts.forSearch(query.facets().size());
    for (int f = 0; f < sums.size(); f++) {
      for (Matches matches : settled) {
        sums.get(f).addAll(matches.facets().get(f));
      }
    }
    return sums;
  }

  private Map<String, List<FacetCount>> facets() {
    var merged = new LinkedHashMap<String, List<FacetCount>>();
    List<FacetCounts> sums = facetCounts();
    for (int f = 0; f < query.facets().size(); f++) {
      FacetPlan facet = query.facets().get(f);
      merged.put(facet.name(), facet.answer(sums.get(f), request.facetSize()));
    }
    return merged;
  }

  private Range range(int stat) {
    Range range = Range.EMPTY;
    for (Matches matches : settled) {
      range = range.union(matches.ranges().get(stat));
    }
    return range;
  }

  private Map<String, Stats> stats() {
    var merged = new LinkedHashMap<String, Stats>();
    for (int f = 0; f < query.stats().size(); f++) {
      Field field = query.stats().get(f);
      merged.put(field.name(), range(f).toStats(field.type()));
    }
    return merged;
  }
}
