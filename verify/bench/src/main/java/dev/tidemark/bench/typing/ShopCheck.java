package dev.tidemark.bench.typing;

import dev.tidemark.bench.typing.Shop.Item;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Compares one answer with a scan of every row, as the record has it at the answer's version. */
final class ShopCheck {
  private static final int ROWS_AT_ONCE = 50_000;

  private record Place(double key, String id) {}

  private final Shop shop;
  private final Ask ask;
  private final JsonNode answer;
  private final long through;
  private final Predicate<Item> mustMatch;
  private final Predicate<Item> mayMatch;

  private long sure;
  private long possible;
  private final int[][] counts;

  /** The same for the rows that only may match. */
  private final int[][] maybeMore;

  private final TreeSet<Place> first =
      new TreeSet<>(Comparator.comparingDouble(Place::key).thenComparing(Place::id));
  private double worstKey = Double.POSITIVE_INFINITY;

  ShopCheck(Shop shop, Ask ask, JsonNode answer) {
    this.shop = shop;
    this.ask = ask;
    this.answer = answer;
    through = answer.path("through").asLong();
    Words words = ask.words;
    mustMatch = words == null ? _ -> true : words.sure(shop);
    mayMatch = words == null || !words.isQuery() ? mustMatch : words.possible(shop);
    counts = new int[ask.hasFacets() ? Shop.FACETS.size() : 0][Shop.BRANDS];
    maybeMore = new int[counts.length][Shop.BRANDS];
  }

  /** Says what is wrong with each wrong answer. All share one pass over the rows. */
  static List<String> faultsOf(List<ShopCheck> checks, Shop shop, ShopWriter record) {
    for (int start = 0; start < record.rows() && !checks.isEmpty(); start += ROWS_AT_ONCE) {
      int from = start;
      int to = Math.min(record.rows(), from + ROWS_AT_ONCE);
      Item[] items = IntStream.range(from, to).parallel().mapToObj(shop::item).toArray(Item[]::new);
      var changed = new boolean[items.length];
      IntStream.range(from, to).forEach(row -> changed[row - from] = !record.isAsLoaded(row));
      checks.parallelStream().forEach(check -> check.scan(from, items, changed, record));
    }
    return checks.stream()
        .flatMap(it -> it.fault(record).map(fault -> it.ask.request + ": " + fault).stream())
        .toList();
  }

  private void scan(int from, Item[] items, boolean[] changed, ShopWriter record) {
    for (int at = 0; at < items.length; at++) {
      Item item = changed[at] ? record.at(through, from + at, items[at]).orElse(null) : items[at];
      if (item == null || !ask.test.passes(from + at, item)) {
        continue;
      }
      if (mustMatch.test(item)) {
        count(from + at, item);
      } else if (mayMatch.test(item)) {
        possible++;
        addTo(maybeMore, item);
      }
    }
  }

  private static void addTo(int[][] counts, Item item) {
    for (int facet = 0; facet < counts.length; facet++) {
      for (int value : item.keywords()[facet]) {
        counts[facet][value]++;
      }
    }
  }

  private void count(int row, Item item) {
    sure++;
    possible++;
    addTo(counts, item);
    if (ask.order != null && ask.order.applyAsDouble(item) <= worstKey) {
      first.add(new Place(ask.order.applyAsDouble(item), Shop.id(row)));
      if (first.size() > ask.offset() + Typing.PAGE) {
        worstKey = first.removeLast().key();
      }
    }
  }

  private Optional<String> fault(ShopWriter record) {
    long total = answer.path("total").asLong();
    Words words = ask.words;
    boolean guesses = words != null && words.isQuery() && (words.hasTypo() || sure == 0);
    // What was typed may be a form of another word, and is then not taken for a typo.
    boolean otherWord = words != null && words.hasTypo() && words.mayBeAnotherWord(shop);
    if ((total < sure && !otherWord) || (total > possible && !guesses)) {
      return Optional.of("its total is %d, not from %d to %d".formatted(total, sure, possible));
    }
    List<String> ids =
        answer.path("hits").valueStream().map(it -> it.path("id").asString()).toList();
    if (ids.stream().distinct().count() != Math.clamp(total - ask.offset(), 0, Typing.PAGE)) {
      return Optional.of("of %d matches it gives %s".formatted(total, ids));
    }
    List<String> page = first.stream().skip(ask.offset()).map(Place::id).toList();
    if (ask.order != null && !ids.equals(page)) {
      return Optional.of("its hits are " + ids + ", not " + page);
    }
    for (JsonNode hit : answer.path("hits")) {
      int row = Shop.rowOf(hit.path("id").asString());
      if (record
          .at(through, row, shop.item(row))
          .filter(item -> ask.test.passes(row, item) && (guesses || mayMatch.test(item)))
          .filter(item -> hit.at("/row/price").asDouble() == item.price())
          .filter(item -> hit.at("/row/title").asString().equals(shop.text(item.title())))
          .isEmpty()) {
        return Optional.of("the record has no match like " + hit);
      }
    }
    return total == sure ? faultOfFacets() : guesses ? Optional.empty() : countOutOfBounds();
  }

  private Optional<String> countOutOfBounds() {
    for (int facet = 0; facet < counts.length; facet++) {
      for (JsonNode given : answer.path("facets").path(Shop.FACETS.get(facet))) {
        String shown = given.path("value").asString();
        int value =
            IntStream.range(0, Shop.BRANDS).filter(it -> Shop.keyword(it).equals(shown)).sum();
        long more = given.path("count").asLong() - counts[facet][value];
        if (more < 0 || more > maybeMore[facet][value]) {
          return Optional.of("it counts " + given + ", of " + counts[facet][value] + " sure rows");
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> faultOfFacets() {
    for (int facet = 0; facet < counts.length; facet++) {
      int[] byValue = counts[facet];
      List<String> right =
          IntStream.range(0, byValue.length)
              .filter(value -> byValue[value] > 0)
              .boxed()
              .sorted(
                  Comparator.<Integer>comparingInt(value -> -byValue[value])
                      .thenComparing(Shop::keyword))
              .limit(Typing.PAGE)
              .map(value -> Shop.keyword(value) + "=" + byValue[value])
              .toList();
      List<String> given =
          answer
              .path("facets")
              .path(Shop.FACETS.get(facet))
              .valueStream()
              .map(it -> it.path("value").asString() + "=" + it.path("count").asLong())
              .toList();
      if (!given.equals(right)) {
        return Optional.of("it counts " + given + ", not " + right);
      }
    }
    return Optional.empty();
  }
}
