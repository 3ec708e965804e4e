package dev.tidemark.bench.patches;

import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.bench.typing.Shop;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A search for the cheapest rows in stock within a range of prices, so it reads both patched
 * fields.
 *
 * @param subject the number of its category or word
 */
record Shopping(Kind kind, int subject, double from, double to) {
  /** One word in this many is searched for, so that the record can list the rows of each. */
  static final int WORDS_PER_SOUGHT = 16;

  /** Where it looks. */
  enum Kind {
    EVERYWHERE,
    CATEGORY,
    WORD
  }

  /** Each kind is as likely, and categories and words are drawn as often as rows have them. */
  static Shopping draw(Shop shop, RandomGenerator dice) {
    Kind kind = Kind.values()[dice.nextInt(Kind.values().length)];
    Shop.Item like = shop.item(dice.nextLong());
    int word = like.title()[dice.nextInt(like.title().length)];
    int subject = kind == Kind.WORD ? word - word % WORDS_PER_SOUGHT : like.category();
    return new Shopping(kind, subject, like.price() / 2, like.price() * 2);
  }

  SearchRequest request(Shop shop) {
    var filter =
        new ArrayList<>(List.of(Filter.eq("stock", true), Filter.between("price", from, to)));
    if (kind == Kind.CATEGORY) {
      filter.add(Filter.eq("category", Shop.keyword(subject)));
    }
    return SearchRequest.builder()
        .text(kind == Kind.WORD ? shop.words.get(subject) : null)
        .filter(filter)
        .facets(kind == Kind.EVERYWHERE ? List.of() : List.of("colour"))
        .facetSize(Shop.COLOURS)
        .sort(List.of(Sort.asc("price")))
        .build();
  }
}
