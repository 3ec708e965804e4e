package dev.tidemark.bench.prices;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.check.Violation.Breach;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An answer, cut down to what remains to be compared with the record of writes. Thousands may have
 * to wait for that while a failover holds acknowledgements up.
 *
 * @param matched how far a query loosened
 */
record ShopAnswer(
    Dataset dataset,
    ShopSearch search,
    long version,
    long through,
    long total,
    List<Listing> hits,
    List<FacetCount> categories,
    Matched matched) {
  /**
   * Checks what needs no record: each hit is a whole row that matches, and they are in order.
   *
   * @throws Violation if not
   */
  static ShopAnswer read(Dataset dataset, ShopSearch search, SearchResponse response) {
    var answer =
        new ShopAnswer(
            dataset,
            search,
            response.version(),
            response.through(),
            response.total(),
            response.hits().stream().map(hit -> Listing.read(hit, dataset)).toList(),
            response.facets().getOrDefault(Dataset.CATEGORY, List.of()),
            search.typed() == null
                ? Matched.ALL_WORDS
                : Objects.requireNonNullElse(response.matched(), Matched.ALL_WORDS));
    answer.checkPage();
    answer.checkOrder(response.hits());
    return answer;
  }

  private void checkPage() {
    Predicate<Listing> mayMatch = mayMatch();
    for (Listing hit : hits) {
      if (!search.admits(hit, dataset) || !mayMatch.test(hit)) {
        throw new Violation(Breach.HIT, hit + " does not match");
      }
    }
    if (hits.size() != Math.min(total, search.limit())) {
      throw new Violation(Breach.TOTAL, "%d hits of a total of %d".formatted(hits.size(), total));
    }
  }

  private void checkOrder(List<Hit> scored) {
    Comparator<Listing> order = search.comparator();
    for (int at = 1; at < hits.size(); at++) {
      int rise = Float.compare(placeOf(scored.get(at)), placeOf(scored.get(at - 1)));
      if (scored.get(at).score() < 1 && search.typed() != null && !byRelevance() && rise == 0) {
        continue; // A score does not say how close a row that lacks words is.
      }
      if (rise > 0 || (rise == 0 && order.compare(hits.get(at - 1), hits.get(at)) > 0)) {
        throw new Violation(Breach.ORDER, hits.get(at - 1) + " comes before " + hits.get(at));
      }
    }
    if (hits.stream().mapToInt(Listing::row).distinct().count() < hits.size()) {
      throw new Violation(Breach.HIT, "a row is there twice: " + hits);
    }
  }

  /** Under a sort, rows without typos come first. */
  private float placeOf(Hit hit) {
    return byRelevance() ? hit.score() : Math.min(2, (int) hit.score());
  }

  private boolean byRelevance() {
    return search.order() == ShopSearch.Order.RELEVANCE;
  }

  /** Requires each hit, and each row that a look-up named, to be as it was at {@code through}. */
  void checkRows(WriteHistory history) {
    if (history.lost.isAfterRestore(version)
        ? history.lost.include(through)
        : history.lost.isAfterRestore(through)) {
      throw new Violation(Breach.WATERMARK, "its version and its last change are of two histories");
    }
    for (Listing hit : hits) {
      Listing saved = history.rowAt(hit.row(), through);
      if (!hit.equals(saved)) {
        throw new Violation(Breach.HIT, hit + " should be " + Objects.toString(saved, "deleted"));
      }
    }
    long named = search.rows().stream().filter(row -> history.rowAt(row, through) != null).count();
    if (named > hits.size()) {
      throw new Violation(Breach.MISSING_HIT, named + " rows exist, not " + hits.size());
    }
  }

  /**
   * Works the search out over every row, and compares the total, the facets and the page. A query's
   * total is only bounded if its first tier has no row. Its scores are left to the engine's own
   * tests.
   */
  void checkAgainst(Stream<Listing> everyRow) {
    List<Listing> passing = everyRow.filter(row -> search.admits(row, dataset)).toList();
    List<Listing> matches = passing.stream().filter(hasWords(true)).toList();
    Predicate<Listing> exact = hasWords(false);
    boolean isLooser = matches.isEmpty() && loosened();
    Matched right = matches.stream().allMatch(exact) ? Matched.ALL_WORDS : Matched.WITH_TYPOS;
    if (!isLooser && matched != right) {
      throw new Violation(Breach.TOTAL, "it matched " + right + ", not " + matched);
    }
    long most = isLooser ? passing.stream().filter(mayMatch()).count() : matches.size();
    if (total < matches.size() || total > most) {
      throw new Violation(
          Breach.TOTAL, "%d to %d rows match, not %d".formatted(matches.size(), most, total));
    }
    if (search.facets() && !categories.equals(countByCategory(matches))) {
      throw new Violation(Breach.FACETS, categories + " should be " + countByCategory(matches));
    }
    if (!isLooser && !byRelevance()) {
      List<Listing> page =
          Stream.of(exact, exact.negate())
              .flatMap(side -> matches.stream().filter(side).sorted(search.comparator()))
              .limit(search.limit())
              .toList();
      if (!page.equals(hits)) {
        throw new Violation(Breach.MISSING_HIT, hits + " should be " + page);
      }
    }
  }

  private boolean loosened() {
    return matched != Matched.ALL_WORDS;
  }

  private Predicate<Listing> mayMatch() {
    TypedWords typed = search.typed();
    if (typed == null || !loosened()) {
      return hasWords(false);
    }
    Predicate<Product> matcher =
        typed.looseMatcher(dataset, matched == Matched.WITH_TYPOS).or(typed.matcher(dataset, true));
    return listing -> matcher.test(listing.product(dataset));
  }

  private Predicate<Listing> hasWords(boolean withTypos) {
    TypedWords typed = search.typed();
    if (typed == null) {
      return _ -> true;
    }
    Predicate<Product> matcher = typed.matcher(dataset, withTypos);
    return listing -> matcher.test(listing.product(dataset));
  }

  private List<FacetCount> countByCategory(List<Listing> matches) {
    var counts = new TreeMap<String, Long>();
    matches.forEach(
        row -> counts.merge(Product.categoryName(row.product(dataset).category()), 1L, Long::sum));
    return counts.entrySet().stream()
        .map(count -> new FacetCount(count.getKey(), count.getValue()))
        .sorted(Comparator.comparingLong(FacetCount::count).reversed())
        .toList();
  }
}
