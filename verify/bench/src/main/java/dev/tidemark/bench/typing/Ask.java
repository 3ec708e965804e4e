package dev.tidemark.bench.typing;

import dev.tidemark.bench.typing.Shop.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One search of the shop: its request, and what that means for the benchmark's own record. */
final class Ask {
  /** A filter, as the record applies it. */
  interface Test {
    boolean passes(int row, Item item);
  }

  final Map<String, Object> request = new TreeMap<>(Map.of("select", List.of("title", "price")));
  Test test = (_, _) -> true;
  @Nullable Words words;

  /** The lowest comes first. It is null if the order is by relevance, which is not checked. */
  @Nullable ToDoubleFunction<Item> order = _ -> 0;

  private final List<Object> filters = new ArrayList<>();

  Ask by(Words sought) {
    request.put(sought.key(), sought.typed());
    words = sought;
    order = null;
    return this;
  }

  Ask where(Map<String, ?> filter, Test more) {
    filters.add(filter);
    request.put("filter", filters);
    return narrowed(more);
  }

  Ask withinCategory(int category) {
    request.put("scope", List.of(Map.of("field", "category", "eq", Shop.keyword(category))));
    return narrowed((_, item) -> item.category() == category);
  }

  Ask withPhrase(Shop shop, int... phrase) {
    request.put("phrases", List.of(shop.text(phrase)));
    return narrowed((_, item) -> has(item.title(), phrase) || has(item.body(), phrase));
  }

  Ask without(Shop shop, int... phrase) {
    request.put("without", List.of(shop.text(phrase)));
    return narrowed((_, item) -> !has(item.title(), phrase) && !has(item.body(), phrase));
  }

  private static boolean has(int[] text, int[] phrase) {
    for (int at = 0; at + phrase.length <= text.length; at++) {
      if (Arrays.equals(text, at, at + phrase.length, phrase, 0, phrase.length)) {
        return true;
      }
    }
    return false;
  }

  Ask inStockFirst() {
    request.put(
        "sort", List.of(Map.of("field", "stock", "order", "desc"), Map.of("field", "_score")));
    return this;
  }

  private Ask narrowed(Test more) {
    Test earlier = test;
    test = (row, item) -> more.passes(row, item) && earlier.passes(row, item);
    return this;
  }

  Ask inStock() {
    return where(Map.of("field", "stock", "eq", true), (_, item) -> item.stock());
  }

  Ask inCategory(int category) {
    return where(
        Map.of("field", "category", "eq", Shop.keyword(category)),
        (_, item) -> item.category() == category);
  }

  Ask sortedBy(String field, ToDoubleFunction<Item> value, boolean descending) {
    request.put("sort", List.of(Map.of("field", field, "order", descending ? "desc" : "asc")));
    order = descending ? item -> -value.applyAsDouble(item) : value;
    return this;
  }

  Ask boosted() {
    request.put("boost", Map.of("field", "popularity"));
    if (words == null) {
      order = item -> -factorOf(item);
    }
    return this;
  }

  /** Without words: by popularity, which counts twice for one brand. */
  Ask favouring(int brand) {
    List<?> filter = List.of(Map.of("field", "brand", "eq", Shop.keyword(brand)));
    request.put("boost", List.of(Map.of("field", "popularity"), Map.of("filter", filter)));
    order = item -> -factorOf(item) * (item.brand() == brand ? 2 : 1);
    return this;
  }

  private static float factorOf(Item item) {
    return (float) (1 + 0.25 * StrictMath.log10(1.0 + item.popularity()));
  }

  Ask withFacets() {
    request.putAll(Map.of("facets", Shop.FACETS, "facet_size", Typing.PAGE));
    return this;
  }

  boolean hasFacets() {
    return request.containsKey("facets");
  }

  int offset() {
    return (Integer) request.getOrDefault("offset", 0);
  }

  void skipARow() {
    request.put("offset", offset() + 1);
  }
}
