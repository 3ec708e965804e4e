package dev.tidemark.bench.typing;

import dev.tidemark.bench.typing.Shop.Item;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What is timed, in this order. Each search is made from a random row, which it should find. */
public enum SearchKind {
  /** Each letter of two words. */
  KEYSTROKE,
  ONE_LETTER,
  TWO_LETTERS,
  WORD_AND_LETTER,
  WORD_AND_THREE_LETTERS,
  TYPO,
  ONE_WORD,
  TWO_WORDS,
  THREE_WORDS,
  TEXT,
  WORD_BOOSTED,
  WORD_FACETS,
  WORD_SCOPED,
  WORD_WITHOUT,
  WORD_STOCK_FIRST,
  PHRASE,
  BOOST_ALONE,
  TWO_BOOSTS,
  ANY_SORTED,
  CATEGORY_SORTED,
  STOCK_SORTED,
  RANGE_SORTED,
  CATEGORY_FACETS,
  STOCK_FACETS,
  RANGE_FACETS,
  ALL_FACETS,
  /** Keystrokes while the collection grows by a tenth. */
  GROWING,
  NEAREST,
  /** With a filter that half the rows pass. */
  NEAREST_FILTERED;

  boolean isOfVectors() {
    return this == NEAREST || this == NEAREST_FILTERED;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** A seed gives the same timed searches, whichever kinds are run and however fast. */
  RandomGenerator dice(long seed) {
    return new SplittableRandom(seed ^ name().hashCode());
  }

  /** One shopper's searches. */
  List<Ask> asks(Shop shop, int row) {
    Item item = shop.item(row);
    List<String> title = IntStream.of(item.title()).mapToObj(shop.words::get).toList();
    if (this != KEYSTROKE && this != GROWING) {
      return List.of(ask(shop, row, item, title));
    }
    String whole = title.get(0) + " " + title.get(3);
    return IntStream.rangeClosed(1, whole.length())
        .mapToObj(length -> whole.substring(0, length))
        .filter(typed -> !typed.endsWith(" "))
        .map(SearchKind::query)
        .toList();
  }

  private Ask ask(Shop shop, int row, Item item, List<String> title) {
    String topic = title.get(0);
    String word = title.get(3);
    return switch (this) {
      case ONE_LETTER -> query(topic.substring(0, 1));
      case TWO_LETTERS -> query(topic.substring(0, 2));
      case WORD_AND_LETTER -> query(topic + " " + word.substring(0, 1));
      case WORD_AND_THREE_LETTERS -> query(topic + " " + word.substring(0, 3));
      case TYPO ->
          new Ask().by(new Words("query", misspelt(topic) + " " + word, topic + " " + word));
      case ONE_WORD -> query(word);
      case TWO_WORDS -> query(topic + " " + word);
      case THREE_WORDS -> query(topic + " " + title.get(1) + " " + word);
      case TEXT -> new Ask().by(Words.text(word));
      case WORD_BOOSTED -> query(word).boosted();
      case WORD_FACETS -> query(word).withFacets();
      case WORD_SCOPED -> query(word).withinCategory(item.category());
      case WORD_WITHOUT -> query(word).without(shop, item.body()[0]);
      case WORD_STOCK_FIRST -> query(word).inStockFirst();
      case PHRASE ->
          query(title.get(2) + " " + word).withPhrase(shop, item.title()[2], item.title()[3]);
      case TWO_BOOSTS -> new Ask().favouring(item.brand());
      case BOOST_ALONE -> new Ask().boosted();
      case ANY_SORTED -> sorted(ofBrandOrFamily(item.brand(), row / Shop.FAMILY_ROWS), row);
      case CATEGORY_SORTED -> sorted(new Ask().inCategory(item.category()).inStock(), row);
      case STOCK_SORTED -> sorted(new Ask().inStock(), row);
      case RANGE_SORTED -> sorted(inPriceRange(row), row);
      case CATEGORY_FACETS -> new Ask().inCategory(item.category()).inStock().withFacets();
      case STOCK_FACETS -> new Ask().inStock().withFacets();
      case RANGE_FACETS -> inPriceRange(row).withFacets();
      case ALL_FACETS -> new Ask().withFacets();
      case KEYSTROKE, GROWING, NEAREST, NEAREST_FILTERED ->
          throw new IllegalStateException(this + " is not one search of the shop");
    };
  }

  private static Ask query(String typed) {
    return new Ask().by(Words.query(typed));
  }

  private static String misspelt(String word) {
    return word.length() > 4 ? word.substring(0, 2) + word.substring(3) : word;
  }

  private static Ask sorted(Ask ask, int dice) {
    boolean descending = dice % 2 == 0;
    return switch (dice % 3) {
      case 0 -> ask.sortedBy("price", Item::price, descending);
      case 1 -> ask.sortedBy("rating", Item::rating, descending);
      default -> ask.sortedBy("popularity", item -> (double) item.popularity(), descending);
    };
  }

  /** About half the rows. */
  private static Ask inPriceRange(int dice) {
    int from = 5 + dice % 11;
    int to = 50 + dice % 23;
    return new Ask()
        .inStock()
        .where(
            Map.of("field", "price", "gte", from, "lt", to),
            (_, item) -> item.price() >= from && item.price() < to);
  }

  private static Ask ofBrandOrFamily(int brand, int family) {
    List<?> either =
        List.of(
            Map.of("field", "brand", "eq", Shop.keyword(brand)),
            Map.of("field", "family", "eq", Shop.keyword(family)));
    return new Ask()
        .where(
            Map.of("any", either),
            (row, item) -> item.brand() == brand || row / Shop.FAMILY_ROWS == family);
  }
}
