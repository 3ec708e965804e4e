package dev.tidemark.bench.prices;

import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A search by price and stock, which can be both sent and worked out over {@link Listing}s.
 *
 * @param kind its name in the report
 * @param typed the search's {@code query}, if it has one
 * @param rows the only rows that can match, or empty for any
 * @param facets whether it counts the matches by category
 */
record ShopSearch(
    String kind,
    @Nullable TypedWords typed,
    List<Integer> rows,
    Range range,
    Order order,
    boolean facets) {
  private static final int PAGE = 10;
  private static final int ANY_CATEGORY = -1;

  /** What hits are ordered by, before their ids. */
  enum Order {
    ID,
    RELEVANCE,
    CHEAPEST,
    MOST_STOCK
  }

  /** The filters. */
  record Range(int category, int minCents, int maxCents, int minStock) {
    static final Range ALL = new Range(ANY_CATEGORY, 0, Product.MAX_CENTS, 0);

    /** What is in stock, at prices in a band that takes this share of them. */
    static Range inStock(double share, RandomGenerator random) {
      int width = (int) (share * Product.MAX_CENTS);
      int least = random.nextInt(Product.MAX_CENTS - width + 1);
      return new Range(ANY_CATEGORY, least, least + width, 1);
    }

    boolean holds(Listing listing, Dataset dataset) {
      return minCents <= listing.cents()
          && listing.cents() <= maxCents
          && minStock <= listing.stock()
          && (category == ANY_CATEGORY || category == listing.product(dataset).category());
    }

    private List<Filter> filters() {
      var filters = new ArrayList<Filter>();
      if (category != ANY_CATEGORY) {
        filters.add(Filter.eq(Dataset.CATEGORY, Product.categoryName(category)));
      }
      if (minCents > 0 || maxCents < Product.MAX_CENTS) {
        filters.add(Filter.between(Dataset.PRICE, minCents / 100.0, maxCents / 100.0));
      }
      if (minStock > 0) {
        filters.add(Filter.between(Dataset.STOCK, minStock, null));
      }
      return filters;
    }
  }

  /** One of the workload's mix, of which a quarter are {@code query}. */
  static ShopSearch draw(Dataset dataset, RandomGenerator random) {
    int percent = random.nextInt(100);
    if (percent < 25) {
      boolean byPrice = random.nextBoolean();
      return new ShopSearch(
          "query",
          TypedWords.draw(dataset, random),
          List.of(),
          Range.inStock(byPrice ? 1 : 0.5, random),
          byPrice ? Order.CHEAPEST : Order.RELEVANCE,
          false);
    }
    if (percent < 55) {
      var aisle = new Range(random.nextInt(Product.CATEGORIES), 0, Product.MAX_CENTS, 1);
      return new ShopSearch("sort", null, List.of(), aisle, Order.CHEAPEST, false);
    }
    if (percent < 80) {
      Range band = Range.inStock(0.1, random);
      return new ShopSearch("filter", null, List.of(), band, Order.MOST_STOCK, false);
    }
    if (percent < 90) {
      Range band = Range.inStock(0.2, random);
      return new ShopSearch("facets", null, List.of(), band, Order.CHEAPEST, true);
    }
    return lookup(List.of(random.nextInt(dataset.rows())));
  }

  /** Asks for distinct rows, given in ascending order. */
  static ShopSearch lookup(List<Integer> rows) {
    return new ShopSearch("lookup", null, rows, Range.ALL, Order.ID, false);
  }

  /** Counts every row, so that one shows which no write had. */
  static ShopSearch census() {
    return new ShopSearch("census", null, List.of(), Range.ALL, Order.CHEAPEST, true);
  }

  int limit() {
    return rows.isEmpty() ? PAGE : rows.size();
  }

  /** Whether a row passes everything but the typed words. */
  boolean admits(Listing listing, Dataset dataset) {
    return range.holds(listing, dataset)
        && (rows.isEmpty() || Collections.binarySearch(rows, listing.row()) >= 0);
  }

  /** The order of hits that have the same score. */
  Comparator<Listing> comparator() {
    Comparator<Listing> byId = Comparator.comparingInt(Listing::row);
    return switch (order) {
      case ID, RELEVANCE -> byId;
      case CHEAPEST -> Comparator.comparingInt(Listing::cents).thenComparing(byId);
      case MOST_STOCK -> Comparator.comparingInt(Listing::stock).reversed().thenComparing(byId);
    };
  }

  SearchRequest.Builder request() {
    SearchRequest.Builder request = SearchRequest.builder().limit(limit()).filter(range.filters());
    if (typed != null) {
      request.query(typed.text());
    }
    if (!rows.isEmpty()) {
      request.ids(rows.stream().map(Product::id).toList());
    }
    if (facets) {
      request.facets(List.of(Dataset.CATEGORY));
    }
    return switch (order) {
      case ID, RELEVANCE -> request;
      case CHEAPEST -> request.sort(List.of(Sort.asc(Dataset.PRICE)));
      case MOST_STOCK -> request.sort(List.of(Sort.desc(Dataset.STOCK)));
    };
  }
}
